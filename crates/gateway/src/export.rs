//! Volumes as exports: the submission of one connection's requests, within the volume's limits.

use std::{
    pin::pin,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use mirrorvol_core::{
    attachment::{ClientConnection, ClientRequest, GuestCopies},
    coordinator::IoRequest,
    format::{ActiveFormat, Feature},
    id::Name,
    record::{IoLimits, VolumeRecord},
};
use mirrorvol_session::{Export, FirstAttempt, Submission};
use tokio::{
    runtime::Handle,
    sync::{OwnedMutexGuard, watch},
    time::{sleep_until, timeout},
};

use crate::{
    limiter::{RateLimiter, RateLimiters, SharedLimiter},
    quota::VolumeCharge,
    restart::suspender::Suspender,
    snapshot_export::SnapshotExport,
    volume::VolumeConnection,
};

type LimiterGuard = Option<OwnedMutexGuard<RateLimiter>>;

/// How soon a throttled connection notices new limits, or that its client is gone.
const MAX_THROTTLE_SLEEP: Duration = Duration::from_millis(100);

pub enum GatewayExport {
    Volume { export: VolumeExport, _charge: VolumeCharge },
    Snapshot { export: SnapshotExport, _charge: VolumeCharge },
}

/// Calls a method that both variants of `GatewayExport` have.
macro_rules! delegate_call {
    ($value:expr, $export:ident => $call:expr) => {
        match $value {
            GatewayExport::Volume { $export, .. } => $call,
            GatewayExport::Snapshot { $export, .. } => $call,
        }
    };
}

impl GatewayExport {
    pub fn get_runtime(&self) -> &Handle {
        delegate_call!(self, export => export.get_runtime())
    }
}

impl Export for GatewayExport {
    fn get_volume_name(&self) -> &str {
        delegate_call!(self, export => export.get_volume_name())
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        delegate_call!(self, export => export.submit_batch(batch).await)
    }

    fn withdraw_requests(&mut self) {
        delegate_call!(self, export => export.withdraw_requests())
    }

    fn check_connection(&self) {
        delegate_call!(self, export => export.check_connection())
    }

    fn note_disconnect_command(&mut self, has_writes: bool) {
        delegate_call!(self, export => export.note_disconnect_command(has_writes))
    }
}

pub struct VolumeExport {
    name: Name,
    opened: Arc<VolumeConnection>,
    record: watch::Receiver<Option<Arc<VolumeRecord>>>,
    /// The size that the client was told, unless its protocol announces growth.
    fixed_size_bytes: Option<u64>,
    suspender: Suspender,
    active_format: ActiveFormat,
    limiters: RateLimiters,
    /// Set by the first request under a limit.
    limiter: OnceLock<SharedLimiter>,
}

impl VolumeExport {
    pub fn new(
        name: Name,
        opened: Arc<VolumeConnection>,
        fixed_size_bytes: Option<u64>,
        suspender: Suspender,
        active_format: ActiveFormat,
        limiters: RateLimiters,
    ) -> Self {
        Self {
            name,
            record: opened.volume.record.subscribe(),
            opened,
            fixed_size_bytes,
            suspender,
            active_format,
            limiters,
            limiter: OnceLock::new(),
        }
    }

    /// Returns the runtime of the volume's shard.
    pub fn get_runtime(&self) -> &Handle {
        &self.opened.volume.shard.runtime
    }

    /// Returns the volume's `limits` and `min_connection_bytes`.
    fn get_settings(&self) -> (IoLimits, u64) {
        let select_settings = |record: &VolumeRecord| {
            (record.specification.limits, record.specification.min_connection_bytes)
        };
        self.record.borrow().as_deref().map(select_settings).unwrap_or_default()
    }

    /// Submits the prefix of `batch` that the volume's limits permit next. It may be empty.
    async fn submit_prefix(&mut self, batch: &mut Vec<Submission>, guard: &mut LimiterGuard) {
        let VolumeConnection { connection, volume } = &*self.opened;
        let (limits, min_connection_bytes) = self.get_settings();
        if self.fixed_size_bytes.is_some_and(|size_bytes| size_bytes < min_connection_bytes) {
            let reason = "`volume resize --reconnect` asked its client to reconnect";
            return connection.close_connection(reason);
        }
        let count = if limits == IoLimits::default() {
            batch.len()
        } else {
            // A restart waits for the batch, and all clients wait for the restart.
            let suspension_request = self.suspender.create_request_token();
            let admission =
                suspension_request.run_until_cancelled(self.wait_for_admission(batch, guard));
            admission.await.unwrap_or(batch.len())
        };
        if batch[..count].iter().any(|it| it.first_attempt == Some(FirstAttempt::Unconfirmed)) {
            let record = self.record.borrow().clone();
            // Until the finalization, the last process of this gateway may have been version 0.2.0.
            let trusts_own_writes = !self.active_format.is_enabled(Feature::UnreadLogs);
            let unknown = GuestCopies { may_exist: true, may_have_left: true };
            let copies = record.map_or(unknown, |it| it.attachments.find_guest_copies());
            volume.clients.set_migration_state(copies, trusts_own_writes);
        }
        let requests =
            batch.drain(..count).map(|Submission { tag, request, first_attempt, .. }| {
                let convert_time = |time| volume.clients.convert_time(time);
                let first_attempt = first_attempt.map(|attempt| attempt.map_time(convert_time));
                ClientRequest { tag, request, first_attempt }
            });
        if count > 0 && !volume.clients.submit_batch(connection.id, requests) {
            volume.waiting_requests.notify_one();
        }
    }

    /// Charges the limiter once, after every connection that began to wait earlier. Returns the
    /// number of requests of `batch` that are paid for.
    async fn wait_for_admission(&self, batch: &[Submission], guard: &mut LimiterGuard) -> usize {
        let VolumeConnection { connection, volume } = &*self.opened;
        let Some(volume_id) = self.record.borrow().as_ref().map(|it| it.volume.id) else {
            return 0;
        };
        let limiter =
            self.limiter.get_or_init(|| self.limiters.get_limiter(volume_id, Instant::now()));
        let mut acquisition = pin!(limiter.clone().lock_owned());
        let limiter = loop {
            if let Some(limiter) = guard {
                break limiter;
            }
            match timeout(MAX_THROTTLE_SLEEP, &mut acquisition).await {
                Ok(limiter) => *guard = Some(limiter),
                Err(_) if connection.is_closed() => return 0,
                Err(_) => self.check_connection(),
            }
        };
        while !connection.is_closed() {
            let ((limits, _), now) = (self.get_settings(), Instant::now());
            let Some(ready_time) = limiter.find_ready_time(limits, &batch[0], now) else {
                return limiter.admit_prefix(limits, batch, now).unwrap_or(0);
            };
            sleep_until(ready_time.min(now + MAX_THROTTLE_SLEEP).into()).await;
            // Only the holder of the limiter sleeps, so no time counts twice.
            volume.clients.record_throttled_time(now.elapsed());
            self.check_connection();
        }
        0
    }
}

impl Export for VolumeExport {
    fn get_volume_name(&self) -> &str {
        self.name.as_str()
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        let mut guard = None;
        while !batch.is_empty() && !self.opened.connection.is_closed() {
            let former_count = batch.len();
            self.submit_prefix(batch, &mut guard).await;
            // An allocating zero write is paid for in steps, between which other connections pass.
            guard.take_if(|_| batch.len() == former_count);
            // The client may have given up a received write, so no later request may pass it.
            guard.take_if(|_| {
                !batch.iter().any(|it| {
                    matches!(it.request, IoRequest::Write { .. } | IoRequest::WriteZeros { .. })
                })
            });
        }
        batch.clear();
    }

    fn withdraw_requests(&mut self) {
        self.opened.volume.clients.withdraw_requests(self.opened.connection.id);
    }

    fn check_connection(&self) {
        self.opened.connection.close_if_disconnected();
    }

    fn note_disconnect_command(&mut self, has_writes: bool) {
        self.opened.connection.note_disconnect_command(has_writes);
    }
}
