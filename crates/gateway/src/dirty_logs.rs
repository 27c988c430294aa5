//! Keeps a vhost-user device's unread dirty page log in its volume's record, and checks those of others.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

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

use crate::{
    attached_exports::AttachedExport,
    daemon::Gateway,
    incoming_qemu::{is_incoming, wait_for_received_memory},
};

/// A guest's requests wait this long for etcd when a migration starts. The marker then has to suffice.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// They then wait this long for the destination, whose answer lets a later one accept their marker.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(1);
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
    front_end_pid: i32,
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
    /// It has tried to add the entry of the volume itself.
    has_volume_entry: bool,
    /// The record may have one of its entries.
    has_entries: bool,
    /// The record may lack one of its entries.
    has_failed: bool,
    /// A record has had its entries, and this connection has removed none since.
    is_listed: bool,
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
        front_end_pid: i32,
    ) -> Self {
        let volume = gateway.volumes.lock().get(&attached.volume).cloned();
        let record = volume.filter(|_| attached.snapshot.is_none()).map(|it| it.record.subscribe());
        let (status, decisions) = device.follow_migrations();
        let logs = Self {
            gateway: gateway.clone(),
            attached: attached.clone(),
            front_end_pid,
            record,
            status,
            decisions,
        };
        tokio::spawn(logs.clone().follow_source());
        tokio::spawn(logs.clone().probe_record_at_stops());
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
    async fn grant_permit(
        &mut self,
        number: u64,
        record: Option<&VolumeRecord>,
        period: &mut Period,
    ) {
        let is_new = period.number != number;
        if is_new {
            let nonce = u64::from_le_bytes(generate_random_bytes());
            *period =
                Period { number, nonce, has_entries: period.has_entries, ..Period::default() };
        }
        let mut evidence = LogEvidence::Marker;
        if let Some(record) = record {
            let is_listed = record.attachments.has_unread_log(|log| log.nonce == period.nonce);
            // A rebuild or a restore of etcd has erased them.
            if std::mem::replace(&mut period.is_listed, is_listed) && !is_listed {
                (period.destination_ids, period.has_volume_entry) = Default::default();
            }
            let is_sole_writer = self.is_sole_writer(record);
            let addition = timeout(PERMIT_TIMEOUT, self.add_entries(record, period));
            let is_stored = matches!(addition.await, Ok(Ok(())));
            period.has_failed |= !is_stored;
            // Any other guest may be moving to a file, or to a socket that has no entry.
            if is_sole_writer && !period.has_failed && !period.destination_ids.is_empty() {
                let duration = if is_new { DESTINATION_TIMEOUT } else { Duration::ZERO };
                if self.confirm_reception(period.nonce, duration).await {
                    evidence = LogEvidence::Record;
                }
            }
        }
        let permit = Some((number, evidence));
        self.decisions.send_if_modified(|it| std::mem::replace(&mut it.permit, permit) != permit);
    }

    /// Returns whether a destination receives the memory of the log `nonce` within `duration`.
    async fn confirm_reception(&mut self, nonce: u64, duration: Duration) -> bool {
        let is_awaited = |record: &Option<Arc<VolumeRecord>>| {
            let is_own = |log: &UnreadLog| log.is_awaited && log.nonce == nonce;
            record.as_ref().is_some_and(|it| it.attachments.has_unread_log(is_own))
        };
        let records = self.record.as_mut().expect("it has a record");
        let record = timeout(duration, records.wait_for(is_awaited)).await;
        let Some(record) = record.ok().and_then(|it| it.ok()?.clone()) else { return false };
        if !record.attachments.iter_received_logs().any(|log| log.nonce == nonce) {
            let update = self.update_attachments(|it| it.mark_log_received(nonce));
            timeout(PERMIT_TIMEOUT, update).await.ok();
        }
        true
    }

    fn is_sole_writer(&self, record: &VolumeRecord) -> bool {
        self.attached.attachment.is_writer() && !record.attachments.is_shared()
    }

    async fn add_entries(&self, record: &VolumeRecord, period: &mut Period) -> Result<(), Error> {
        let (source, nonce) = (&self.attached.attachment, period.nonce);
        let log = UnreadLog { source_id: source.id, nonce, is_queried: false, is_awaited: false };
        let format = self.gateway.metadata.get_active_format();
        let Ok(log) = format.gate_value(Feature::UnreadLogs, log) else { return Ok(()) };
        let mut ids = record.attachments.list_destinations(source);
        ids.retain(|id| !period.destination_ids.contains(id));
        let is_first = !std::mem::replace(&mut period.has_volume_entry, true);
        if ids.is_empty() && !is_first {
            return Ok(());
        }
        period.destination_ids.extend(&ids);
        period.has_entries = true;
        self.update_attachments(|attachments| {
            attachments.add_volume_log(log.clone());
            ids.iter().for_each(|&id| attachments.add_unread_log(id, log.clone()));
        })
        .await
    }

    /// Answers `MigrationStatus::is_stopping`, unless there are entries to remove and etcd is silent.
    async fn probe_record_at_stops(mut self) {
        while self.status.changed().await.is_ok() {
            let status = *self.status.borrow_and_update();
            let MigrationStatus { log: LogState::Storing(number), is_stopping: true, .. } = status
            else {
                continue;
            };
            let may_have_entries = self.get_cached_record().await.is_some_and(|record| {
                self.gateway.metadata.get_active_format().is_enabled(Feature::UnreadLogs)
                    && !record.attachments.list_destinations(&self.attached.attachment).is_empty()
            });
            let read = self.gateway.metadata.read_record(&self.attached.volume);
            if !may_have_entries || read.await.is_ok() {
                self.decisions.send_modify(|it| it.removable_period = Some(number));
            }
        }
    }

    async fn remove_entries(
        &self,
        log: LogState,
        record: &VolumeRecord,
        period: &mut Period,
    ) -> Result<(), Error> {
        let nonce = period.nonce;
        let is_removable = |entry: &UnreadLog| {
            let is_open = self.status.has_changed().is_ok();
            entry.source_id == self.attached.attachment.id
                && match log {
                    LogState::Unknown => false,
                    LogState::Storing(_) | LogState::Unread => is_open && entry.is_queried,
                    // A later connection may have added its own.
                    LogState::Read => is_open || entry.nonce == nonce,
                    // A destination that already waits has the memory of an earlier migration.
                    LogState::Disabled => (is_open && !entry.is_queried) || entry.nonce == nonce,
                }
        };
        let is_due = matches!(log, LogState::Read | LogState::Disabled) && period.has_entries;
        // A writer that runs has outdated every saved guest.
        let mut orphans = record.attachments.list_orphaned_logs();
        let is_running = log == LogState::Disabled && self.status.has_changed().is_ok();
        orphans.retain(|_| is_running && self.attached.attachment.is_writer());
        if is_due || !orphans.is_empty() || record.attachments.has_unread_log(is_removable) {
            period.is_listed &= !record.attachments.has_unread_log(is_removable);
            self.update_attachments(|attachments| {
                attachments.remove_unread_logs(is_removable);
                attachments.remove_volume_logs(&orphans);
            })
            .await?;
        }
        period.has_entries &= !is_due;
        Ok(())
    }

    async fn check_destination(mut self) {
        let id = self.attached.attachment.id;
        let record = self.get_cached_record().await;
        let earlier_logs = record.iter().flat_map(|it| it.attachments.iter_unread_logs(id));
        let earlier_nonces = Vec::from_iter(earlier_logs.map(|log| log.nonce));
        let find_received_log = |record: &VolumeRecord| {
            record
                .attachments
                .iter_received_logs()
                .find(|log| {
                    log.source_id != id && record.attachments.find_by_id(log.source_id).is_some()
                })
                .map(|it| it.nonce)
        };
        let received_log = record.as_deref().and_then(find_received_log);
        let is_later = |log: &UnreadLog| !earlier_nonces.contains(&log.nonce);
        let mut statuses = self.status.clone();
        let start = statuses.wait_for(|it| it.has_used_queues.is_some());
        let status = tokio::select! {
            status = async { start.await.map(|it| *it) } => status,
            never = self.mark_logs_awaited(is_later) => match never {},
        };
        let Ok(MigrationStatus {
            has_used_queues: Some(has_used_queues),
            has_answered_queues,
            has_foreign_marker,
            is_new_device,
            is_log_complete,
            ..
        }) = status
        else {
            return;
        };
        let record = self.get_cached_record().await;
        let is_sole_writer = record.as_ref().is_some_and(|it| self.is_sole_writer(it));
        // Another QEMU had received the memory of that log before this one connected. So the guest has
        // continued at its source, and this migration has copied all its memory again. After the source's
        // detach it may have continued from that QEMU instead.
        let accepts_markers = is_sole_writer
            && is_new_device
            && received_log.is_some()
            && record.as_deref().and_then(find_received_log) == received_log;
        if has_foreign_marker && !accepts_markers {
            return self.decisions.send_modify(|it| it.is_memory_current = Some(false));
        }
        // An entry may be another guest's, whose connection outlasts its last marker anyway.
        let needs_entries = is_sole_writer || !has_answered_queues;
        // A guest can migrate between two drivers. Its new QEMU connects before the migration starts.
        let may_be_source = |log: &UnreadLog| {
            let may_be_new_driver = is_later(log) || !is_new_device;
            (has_used_queues || may_be_new_driver) && !is_log_complete && needs_entries
        };
        let format = self.gateway.metadata.get_active_format().clone();
        let is_incoming = is_incoming(self.front_end_pid).await;
        let needs_query = record.is_some_and(|record| {
            let has_source =
                !record.attachments.list_destinations(&self.attached.attachment).is_empty();
            let may_have_migrated = has_used_queues || !is_new_device || is_incoming;
            // A guest that boots only discards its attachment's entries.
            record.attachments.iter_unread_logs(id).next().is_some()
                || (may_have_migrated
                    && needs_entries
                    && (record.attachments.has_unread_log(|_| true)
                        || (has_source && format.is_enabled(Feature::UnreadLogs))))
        });
        // A reset of the device discards the marker. Only a guest that boots needs none.
        let may_lack_marker = is_incoming && !has_answered_queues && !is_log_complete;
        let verdict = !needs_query || self.wait_for_sources(&may_be_source, may_lack_marker).await;
        self.decisions.send_modify(|it| {
            (it.is_memory_current, it.accepts_markers) = (Some(verdict), accepts_markers);
        });
    }

    /// Tells the sources of the entries that are `is_selected` that the front end receives a guest here.
    async fn mark_logs_awaited(&mut self, is_selected: impl Fn(&UnreadLog) -> bool) -> Infallible {
        let id = self.attached.attachment.id;
        let has_unmarked_log = |record: &Option<Arc<VolumeRecord>>| {
            let mut logs = record.iter().flat_map(|it| it.attachments.iter_unread_logs(id));
            logs.any(|log| is_selected(log) && !log.is_awaited)
        };
        while let Some(records) = &mut self.record
            && records.wait_for(has_unmarked_log).await.is_ok()
            // A front end that has reconnected with its guest needs no verdict, and awaits none.
            && self.status.borrow().log == LogState::Unknown
        {
            wait_for_received_memory(self.front_end_pid).await;
            self.update_attachments(|it| it.mark_logs_awaited(id, &is_selected)).await.ok();
            sleep(RETRY_DELAY).await;
        }
        pending().await
    }

    /// Returns whether each source has confirmed that QEMU has read its log. A source's gateway that is
    /// not registered may only be cut off from etcd, and answer later. So the guest waits for it.
    async fn wait_for_sources(
        &self,
        may_be_source: &impl Fn(&UnreadLog) -> bool,
        may_lack_marker: bool,
    ) -> bool {
        let (mut delay, mut deadline) = (MIN_POLL_INTERVAL, None);
        let mut report_time = Some(Instant::now() + REPORT_DELAY);
        while !self.decisions.is_closed() {
            let start_time = Instant::now();
            match self.query_sources(may_be_source, may_lack_marker).await {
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

    async fn query_sources(
        &self,
        may_be_source: &impl Fn(&UnreadLog) -> bool,
        may_lack_marker: bool,
    ) -> Result<Answer, Error> {
        let mut sources = Vec::new();
        self.update_attachments(|attachments| {
            let mut ids = attachments.query_unread_logs(self.attached.attachment.id, may_be_source);
            if may_lack_marker {
                ids.extend(attachments.query_volume_logs());
            }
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
        let (id, metadata) = (self.attached.attachment.id, &self.gateway.metadata);
        let end_attachment = |record: &mut VolumeRecord| {
            // Equal versions of the settings must have equal readers.
            if record.attachments.find_by_id(id).is_some_and(|it| it.is_unlisted.is_some()) {
                record.edit_properties(metadata.get_active_format()).ok();
            }
            record.attachments.end_refused_attachment(id);
            Ok::<_, Error>(())
        };
        while self.record.is_some()
            && !self.attached.removal.is_cancelled()
            && metadata.update_record(&self.attached.volume, end_attachment).await.is_err()
        {
            sleep(RETRY_DELAY).await;
        }
    }
}
