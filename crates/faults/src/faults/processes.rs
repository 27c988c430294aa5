//! Faults of processes and links.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::Fault;
use crate::cluster::get_names;

impl Fault<'_> {
    pub(super) fn kill_targets(&mut self) -> Result<()> {
        self.run.cluster.kill_processes(&self.targets)?;
        self.restart_targets()
    }

    pub(super) fn stop_targets(&mut self) -> Result<()> {
        self.run.cluster.stop_processes(&self.targets)?;
        self.restart_targets()
    }

    /// Starts them in two groups, so that some run without the others.
    pub(super) fn restart_targets(&mut self) -> Result<()> {
        let targets = self.targets.clone();
        for group in targets.chunks(self.random.usize(targets.len().div_ceil(2)..=targets.len())) {
            self.hold_fault();
            self.run.cluster.start_processes(group)?;
        }
        Ok(())
    }

    pub(super) fn pause_targets(&mut self) -> Result<()> {
        self.run.cluster.send_signal(&self.targets, Signal::STOP)?;
        self.hold_fault();
        self.run.cluster.send_signal(&self.targets, Signal::CONT)
    }

    pub(super) fn delay_targets(&mut self) -> Result<()> {
        let (cluster, is_disk_slow) = (&self.run.cluster, self.random.bool());
        let delay = Duration::from_millis(10).mul_f64(200_f64.powf(self.random.f64()));
        for delay in [delay, Duration::ZERO] {
            for node in &self.targets {
                match cluster.get_disk(node).filter(|_| is_disk_slow) {
                    Some(disk) => disk.set_delay(delay),
                    None => cluster.network.set_delay(&node.name, delay),
                }
            }
            self.hold_fault();
        }
        Ok(())
    }

    /// Separates a few processes from all others, from all of one role, or from a random half.
    pub(super) fn partition_network(&mut self, is_one_way: bool) -> Result<()> {
        let cluster = &self.run.cluster;
        let rack_count = self.run.options.racks;
        let rack = format!("rack-{}", self.random.u8(..rack_count));
        let gateway = format!("gateway-{}", self.random.u8(..2));
        let node = format!("node-{}-{}", self.random.u8(..rack_count), self.random.u8(..2));
        let sides: [&[&str]; _] =
            [&[&node], &[&rack], &[&gateway], &[&gateway, &rack], &["controller"], &["etcd"]];
        let selectors = sides[self.random.usize(..sides.len())].iter();
        let side: Vec<_> =
            selectors.flat_map(|selector| cluster.select_processes(selector)).collect();
        let side = get_names(&side);

        let variant = self.random.u8(..6);
        let others = cluster.get_processes().iter().filter(|process| match variant {
            0 => process.role == "node",
            1 => process.role == "gateway",
            2 => self.random.bool(),
            _ => true,
        });
        let others: Vec<_> =
            others.map(|it| it.name.as_str()).filter(|it| !side.contains(it)).collect();
        let (senders, receivers) = if self.random.bool() { (side, others) } else { (others, side) };
        self.run_during_partition(&senders, &receivers, is_one_way, |_| Ok(()))
    }

    /// The partition lasts for `action` and a random time after it.
    pub(super) fn run_during_partition(
        &mut self,
        senders: &[&str],
        receivers: &[&str],
        is_one_way: bool,
        action: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let network = &self.run.cluster.network;
        let mut directions = Vec::new();
        for (sender, receiver) in senders.iter().flat_map(|a| receivers.iter().map(move |b| (a, b)))
        {
            directions.push((sender.to_string(), receiver.to_string()));
            if !is_one_way {
                directions.push((receiver.to_string(), sender.to_string()));
            }
        }
        self.record_note(format_args!("from {senders:?} to {receivers:?}"));
        network.block_directions(&directions);
        let result = action(self);
        self.hold_fault();
        network.unblock_directions(&directions);
        result
    }
}
