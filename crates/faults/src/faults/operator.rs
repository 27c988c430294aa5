//! Operator commands. They overlap other faults, so each is repeated until it succeeds.

use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};

use super::Fault;
use crate::{cluster::RECOVERY_TIMEOUT, run::format_attachment_id, wait_until};

impl Fault<'_> {
    pub(super) fn retry_command(&self, arguments: &[&str]) -> Result<()> {
        self.record_note(arguments.join(" "));
        self.run.retry_command(arguments)
    }

    pub(super) fn take_over_volume(&mut self) -> Result<()> {
        let name = &self.volume.name;
        let owner = self.run.get_status(name).ok().and_then(|status| status.owner);
        let is_first_owner = owner.is_some_and(|owner| owner.as_str() == "gateway-0");
        let gateway = format!("--gateway=gateway-{}", u8::from(is_first_owner));
        self.retry_command(&["volume", "takeover", name, &gateway])?;
        self.restore_attachments()
    }

    /// The volume moves back and forth, until the detach of either gateway's client.
    pub(super) fn migrate_volume(&mut self) -> Result<()> {
        let volume = self.volume.get_volume();
        volume.progress.is_migrating.store(true, Ordering::Relaxed);
        self.hold_fault();
        self.hold_fault();
        let id = format_attachment_id(volume.index, self.random.usize(..volume.uris.len()));
        self.retry_command(&["volume", "detach", &self.volume.name, "--attachment", &id])?;
        volume.progress.is_migrating.store(false, Ordering::Relaxed);
        self.restore_attachments()
    }

    fn restore_attachments(&mut self) -> Result<()> {
        self.hold_fault();
        self.run.attach_gateways(&self.volume.name, self.volume.get_volume().index).map(drop)
    }

    pub(super) fn resize_volume(&mut self) -> Result<()> {
        let name = &self.volume.name;
        let status =
            wait_until("the status is known", RECOVERY_TIMEOUT, || self.run.get_status(name))?;
        let size = format!("--size={}", status.size_bytes + 512 * self.random.u64(1..4096));
        self.retry_command(&["volume", "resize", name, &size])
    }

    pub(super) fn switch_quorums(&mut self) -> Result<()> {
        for slot in &self.run.volumes {
            let quorum = if self.random.u8(..3) == 0 { "all" } else { "majority" };
            self.retry_command(&["volume", "quorum", &slot.name, quorum])?;
        }
        Ok(())
    }

    /// Makes every volume acknowledge its writes on all members, so that any one can be proven alone.
    pub(super) fn reset_quorums(&self) -> Result<()> {
        for slot in &self.run.volumes {
            self.retry_command(&["volume", "quorum", &slot.name, "all"])?;
            wait_until("the head has the chosen quorum", RECOVERY_TIMEOUT, || {
                let status = self.run.get_status(&slot.name)?;
                ensure!(status.active_write_quorum == status.write_quorum, "{status:?}");
                Ok(())
            })?;
        }
        Ok(())
    }

    pub(super) fn scrub_volume(&mut self) -> Result<()> {
        self.retry_command(&["volume", "scrub", &self.volume.name])
    }

    pub(super) fn drain_node(&mut self) -> Result<()> {
        let node = &self.targets[0].name;
        self.retry_command(&["node", "drain", node])?;
        self.hold_fault();
        self.retry_command(&["node", "drain", node, "--cancel"])
    }

    pub(super) fn detach_volume(&mut self) -> Result<()> {
        self.record_note(&self.volume.name);
        self.volume.stop_clients();
        self.hold_fault();
        self.volume.start_clients(&mut self.random);
        Ok(())
    }

    pub(super) fn recreate_volume(&mut self) -> Result<()> {
        let (run, name) = (self.run, &self.volume.name);
        self.record_note(name);
        self.volume.stop_clients();
        self.retry_command(&["volume", "detach", name])?;
        let size = format!("--size={}MiB", run.options.volume_mib);
        self.run_until_listed(&["volume", "delete", name, "--yes"], name, false)?;
        self.run_until_listed(&["volume", "create", name, &size], name, true)?;
        *self.volume.volume.lock() = run.build_volume(name)?;
        self.volume.start_clients(&mut self.random);
        Ok(())
    }
}
