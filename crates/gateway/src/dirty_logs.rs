//! Keeps a vhost-user device's unread dirty page log in its volume's record, and checks those of others.

use std::{future::pending, sync::Arc, time::Duration};

use mirrorvol_core::{
    attachment::{Attachment, Attachments, UnreadLog},
    format::Feature,
    id::{AttachmentId, Name},
    record::VolumeRecord,
};
use mirrorvol_metadata::{Error, GatewayRegistration};
use mirrorvol_vhost::{Device, LogEvidence, LogState, MigrationDecisions, MigrationStatus};
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{attached_exports::AttachedExport, daemon::Gateway};

/// A guest's requests wait this long for etcd at the start of a migration, and then use the marker.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a source gets to answer while its gateway is registered. It exceeds a gateway's lease.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(12);
/// After this long, a waiting guest is reported.
const REPORT_DELAY: Duration = Duration::from_secs(5);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct DirtyLogs {
    gateway: Arc<Gateway>,
    attached: Arc<AttachedExport>,
    /// The newest that the gateway knows. It is `None` for a snapshot.
    record: Option<watch::Receiver<Option<Arc<VolumeRecord>>>>,
    status: watch::Receiver<MigrationStatus>,
    decisions: watch::Sender<MigrationDecisions>,
}

/// What this connection has added to the record in its last `LogState::Storing`.
#[derive(Default)]
struct Period {
    number: u64,
    nonce: u64,
    destination_ids: Vec<AttachmentId>,
    /// The record may have one of its entries.
    has_entries: bool,
}

/// What a destination has learned of its sources.
enum Answer {
    Confirmed,
    /// Each has a registered gateway, or is detached.
    Silent,
    /// This gateway is not registered.
    Absent(Name),
}

impl DirtyLogs {
    /// Answers `device` until it is dropped.
    pub fn follow_device(
        gateway: &Arc<Gateway>,
        attached: &Arc<AttachedExport>,
        device: &Device,
    ) -> Self {
        let volume = gateway.volumes.lock().get(&attached.volume).cloned();
        let record = volume.filter(|_| attached.snapshot.is_none()).map(|it| it.record.subscribe());
        let (status, decisions) = device.follow_migrations();
        let logs = Self {
            gateway: gateway.clone(),
            attached: attached.clone(),
            record,
            status,
            decisions,
        };
        tokio::spawn(logs.clone().follow_source());
        tokio::spawn(logs.clone().check_destination());
        logs
    }

    async fn update_attachments(
        &self,
        mut change: impl FnMut(&mut Attachments),
    ) -> Result<(), Error> {
        let change_record = |record: &mut VolumeRecord| {
            change(&mut record.attachments);
            Ok::<_, Error>(())
        };
        self.gateway.metadata.update_record(&self.attached.volume, change_record).await.map(drop)
    }

    /// Returns `None` if there is no record for this attachment.
    async fn get_cached_record(&mut self) -> Option<Arc<VolumeRecord>> {
        self.record.as_mut()?.wait_for(Option::is_some).await.ok()?.clone()
    }

    async fn follow_source(mut self) {
        let mut period = Period::default();
        loop {
            let is_closed = self.status.has_changed().is_err();
            let log = self.status.borrow_and_update().log;
            let record = self.get_cached_record().await;
            if let LogState::Storing(number) = log
                && !is_closed
            {
                self.grant_permit(number, record.as_deref(), &mut period).await;
            }
            let mut is_finished = true;
            if let Some(record) = &record {
                is_finished = self.remove_entries(log, record, &mut period).await.is_ok();
            }
            if is_closed && is_finished {
                return;
            }
            let record_change = async {
                match &mut self.record {
                    Some(record) if record.has_changed().is_ok() => drop(record.changed().await),
                    _ => pending().await,
                }
            };
            tokio::select! {
                _ = self.status.changed(), if !is_closed => {}
                () = record_change => {}
                () = sleep(RETRY_DELAY), if !is_finished => {}
            }
        }
    }

    /// It is called again for each later record, which may have a further destination.
    async fn grant_permit(&self, number: u64, record: Option<&VolumeRecord>, period: &mut Period) {
        if period.number != number {
            let nonce = u64::from_le_bytes(generate_random_bytes());
            *period = Period { number, nonce, destination_ids: Vec::new(), ..*period };
        }
        let source = &self.attached.attachment;
        let log = UnreadLog { source_id: source.id, nonce: period.nonce, is_queried: false };
        let format = self.gateway.metadata.get_active_format();
        let mut evidence = LogEvidence::Marker;
        if let (Some(record), Ok(log)) = (record, format.gate_value(Feature::UnreadLogs, log)) {
            let mut ids = record.attachments.list_destinations(source);
            ids.retain(|id| !period.destination_ids.contains(id));
            period.destination_ids.extend(&ids);
            period.has_entries |= !ids.is_empty();
            let addition = self.update_attachments(|attachments| {
                ids.iter().for_each(|&id| attachments.add_unread_log(id, log.clone()));
            });
            let is_stored =
                ids.is_empty() || matches!(timeout(PERMIT_TIMEOUT, addition).await, Ok(Ok(())));
            // Any other guest may be moving to a file, or to a socket that has no entry.
            let has_known_destination = !period.destination_ids.is_empty()
                && source.is_writer()
                && !record.attachments.is_shared();
            if is_stored && has_known_destination {
                evidence = LogEvidence::Record;
            }
        }
        // A marker stays for the rest of its period.
        self.decisions.send_if_modified(|MigrationDecisions { permit, .. }| {
            let is_kept =
                [evidence, LogEvidence::Marker].iter().any(|&it| *permit == Some((number, it)));
            if !is_kept {
                *permit = Some((number, evidence));
            }
            !is_kept
        });
    }

    async fn remove_entries(
        &self,
        log: LogState,
        record: &VolumeRecord,
        period: &mut Period,
    ) -> Result<(), Error> {
        let is_removable = |entry: &UnreadLog| {
            let is_open = self.status.has_changed().is_ok();
            entry.source_id == self.attached.attachment.id
                && match log {
                    LogState::Unknown => false,
                    LogState::Storing(_) | LogState::Unread => is_open && entry.is_queried,
                    // A later connection may have added its own.
                    LogState::Read => is_open || entry.nonce == period.nonce,
                    // A destination that already waits has the memory of an earlier migration.
                    LogState::Disabled => {
                        (is_open && !entry.is_queried) || entry.nonce == period.nonce
                    }
                }
        };
        let is_due = matches!(log, LogState::Read | LogState::Disabled) && period.has_entries;
        if is_due || record.attachments.has_unread_log(is_removable) {
            self.update_attachments(|it| it.remove_unread_logs(is_removable)).await?;
        }
        period.has_entries &= !is_due;
        Ok(())
    }

    async fn check_destination(mut self) {
        let status = self.status.wait_for(|it| it.has_used_queues.is_some()).await.map(|it| *it);
        let Ok(MigrationStatus { has_used_queues: Some(has_used_queues), .. }) = status else {
            return;
        };
        let format = self.gateway.metadata.get_active_format().clone();
        let needs_query = self.get_cached_record().await.is_some_and(|record| {
            let has_source =
                !record.attachments.list_destinations(&self.attached.attachment).is_empty();
            record.attachments.has_unread_log(|_| true)
                || (has_source && format.is_enabled(Feature::UnreadLogs))
        });
        let verdict = !needs_query || self.wait_for_sources(has_used_queues).await;
        self.decisions.send_modify(|it| it.is_memory_current = Some(verdict));
    }

    /// Returns whether each source has confirmed that QEMU has read its log. A source's gateway that is
    /// not registered may only be cut off from etcd, and answer later. So the guest waits for it.
    async fn wait_for_sources(&self, has_used_queues: bool) -> bool {
        let (mut delay, mut deadline) = (MIN_POLL_INTERVAL, None);
        let mut report_time = Some(Instant::now() + REPORT_DELAY);
        while !self.decisions.is_closed() {
            let start_time = Instant::now();
            match self.query_sources(has_used_queues).await {
                Ok(Answer::Confirmed) => return true,
                Ok(Answer::Silent) => {
                    if *deadline.get_or_insert(Instant::now() + ANSWER_TIMEOUT) < start_time {
                        break;
                    }
                }
                Ok(Answer::Absent(gateway)) => {
                    deadline = None;
                    if report_time.take_if(|time| *time < start_time).is_some() {
                        self.decisions.send_modify(|it| it.is_overdue = true);
                        tracing::error!(
                            volume = %self.attached.volume,
                            "a migrated guest's memory may be stale, so it waits for the source's \
                             gateway {gateway}. If that gateway runs, reconnect it to etcd. \
                             Otherwise kill this QEMU, and continue the guest at the source"
                        );
                    }
                }
                // The sources may not have reached etcd either.
                Err(_) => deadline = None,
            }
            sleep(delay).await;
            delay = (delay * 2).min(RETRY_DELAY);
        }
        false
    }

    async fn query_sources(&self, has_used_queues: bool) -> Result<Answer, Error> {
        let mut sources = Vec::new();
        self.update_attachments(|attachments| {
            let ids = attachments.query_unread_logs(self.attached.attachment.id, has_used_queues);
            sources = Vec::from_iter(ids.into_iter().map(|id| attachments.find_by_id(id).cloned()));
        })
        .await?;
        for Attachment { gateway, .. } in sources.iter().flatten() {
            if self.gateway.metadata.get_entry::<GatewayRegistration>(gateway).await?.is_none() {
                return Ok(Answer::Absent(gateway.clone()));
            }
        }
        Ok(if sources.is_empty() { Answer::Confirmed } else { Answer::Silent })
    }

    /// Ends the attachment of a guest that was refused, so that it never reaches the volume.
    pub async fn end_attachment(self) {
        let id = self.attached.attachment.id;
        while self.record.is_some()
            && !self.attached.removal.is_cancelled()
            && self.update_attachments(|it| it.end_refused_attachment(id)).await.is_err()
        {
            sleep(RETRY_DELAY).await;
        }
    }
}
