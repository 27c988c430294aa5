//! Waits until this gateway may take a volume over, and starts the takeover.

use std::{fmt::Display, sync::Arc, time::Duration};

use mirrorvol_core::{
    coordinator::CloseReason,
    id::Name,
    record::{Availability, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{EntryWatch, GatewayRegistration};
use mirrorvol_nbd::Refusal;
use mirrorvol_owner::{OwnedVolume, VolumeStatus};
use tokio::time::{Instant, timeout};

use crate::{
    admission::{Admission, decide_admission, list_competitors},
    daemon::Gateway,
};

/// How long another live gateway gets to release a volume whose last client may just have left.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long the gateway for which a volume was released gets to acquire it.
const HANDOVER_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the wait for etcd and for the replicas when a client opens a volume.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// A registration expires without any change to the record.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// A new connection.
    Open,
    /// Requests of a migration's connection are waiting, so the owner is asked for a handover.
    Submit,
    /// A migration's connections are idle. They get the volume only if it has no owner.
    Follow,
}

pub enum TakeoverOutcome {
    Started(OwnedVolume),
    /// The other gateway of a migration keeps the volume for now.
    Shared,
}

pub fn describe_refusal(name: &Name, reason: impl Display) -> Refusal {
    Refusal::Denied(format!("cannot open volume {name}: {reason}"))
}

pub fn describe_missing_volume(name: &Name) -> Refusal {
    Refusal::NotFound(format!("volume {name} does not exist; see `mirrorvol volume list`"))
}

/// Waits until the takeover has classified the replicas, or has ended with the inner error.
pub async fn wait_until_started(
    name: &Name,
    volume: &OwnedVolume,
) -> Result<Result<VolumeStatus, CloseReason>, Refusal> {
    let start = volume.wait_until(|status| status.availability != Availability::Starting);
    match timeout(OPEN_TIMEOUT, start).await {
        Ok(result) => Ok(result),
        Err(_) => Err(describe_refusal(
            name,
            format_args!(
                "the takeover did not finish within {OPEN_TIMEOUT:?}; check etcd and the nodes"
            ),
        )),
    }
}

pub struct Takeover {
    gateway: Arc<Gateway>,
    name: Name,
    purpose: Purpose,
    start_time: Instant,
    deadline: Instant,
    watch: Option<EntryWatch<VolumeRecord>>,
}

impl Takeover {
    pub fn new(gateway: Arc<Gateway>, name: Name, purpose: Purpose) -> Self {
        let start_time = Instant::now();
        let time_limit = match purpose {
            Purpose::Open => OPEN_TIMEOUT,
            Purpose::Submit | Purpose::Follow => gateway.io_timeout.max(OPEN_TIMEOUT),
        };
        Self { gateway, name, purpose, start_time, deadline: start_time + time_limit, watch: None }
    }

    pub async fn start_attempt(&mut self) -> Result<(Arc<VolumeRecord>, TakeoverOutcome), Refusal> {
        loop {
            let (reason, retry_deadline) = match self.read_admission().await {
                Ok(None) => return Err(describe_missing_volume(&self.name)),
                Ok(Some((stored, admission))) => {
                    let record = Arc::new(stored.record.clone());
                    match self.apply_admission(stored, admission).await {
                        Ok(outcome) => return Ok((record, outcome)),
                        Err(refusal) => refusal,
                    }
                }
                Err(error @ mirrorvol_metadata::Error::Unavailable(_)) => {
                    (error.to_string(), self.deadline)
                }
                Err(error) => (error.to_string(), self.start_time),
            };
            if Instant::now() >= retry_deadline || self.gateway.shutdown.is_cancelled() {
                return Err(describe_refusal(&self.name, reason));
            }
            let metadata = &self.gateway.metadata;
            let watch = self.watch.get_or_insert_with(|| metadata.watch_entry(&self.name));
            timeout(POLL_INTERVAL, watch.recv()).await.ok();
        }
    }

    /// Succeeds if another attempt may follow one that ended for `reason`.
    pub fn check_retry(&self, reason: &CloseReason) -> Result<(), Refusal> {
        let is_transient = match reason {
            CloseReason::Contended => true,
            CloseReason::MetadataOutdated => false,
            _ => self.purpose == Purpose::Open,
        };
        let can_retry = is_transient && Instant::now() < self.deadline;
        if can_retry { Ok(()) } else { Err(describe_refusal(&self.name, reason)) }
    }

    async fn read_admission(
        &self,
    ) -> Result<Option<(StoredRecord, Admission)>, mirrorvol_metadata::Error> {
        let Gateway { metadata, name: own_name, .. } = &*self.gateway;
        // Just after a start, this is sooner than the next poll.
        timeout(POLL_INTERVAL, self.gateway.registration.wait_until_registered()).await.ok();
        let stored = metadata.read_record(&self.name).await?;
        metadata.check_cluster().await?;
        let Some(stored) = stored else { return Ok(None) };
        let mut competitors = Vec::new();
        for name in list_competitors(&stored.record, own_name) {
            let registration = metadata.get_entry::<GatewayRegistration>(name).await?;
            competitors
                .extend(registration.map(|entry| (entry.value.name, entry.value.incarnation)));
        }
        let admission = decide_admission(&stored.record, own_name, &competitors);
        Ok(Some((stored, admission)))
    }

    /// The error describes what to wait for, and until when.
    async fn apply_admission(
        &self,
        stored: StoredRecord,
        admission: Admission,
    ) -> Result<TakeoverOutcome, (String, Instant)> {
        let Self { gateway, name, .. } = self;
        let format_takeover_hint =
            || format!("run `mirrorvol volume takeover {name} --gateway {}`", gateway.name);
        match admission {
            Admission::Share | Admission::Yield
                if self.purpose != Purpose::Submit
                    && stored.record.migration_gateways.contains(&gateway.name) =>
            {
                Ok(TakeoverOutcome::Shared)
            }
            Admission::Share => {
                self.request_handover(stored).await;
                Err(("its owner did not hand it over".to_owned(), self.deadline))
            }
            Admission::Yield if self.start_time.elapsed() < HANDOVER_GRACE_PERIOD => {
                Err(("it is being handed to another gateway".to_owned(), self.deadline))
            }
            // Others would take an unregistered owner for dead, and fence it.
            Admission::Acquire | Admission::Yield if !gateway.registration.is_registered() => {
                Err(("this gateway is not registered in etcd".to_owned(), self.deadline))
            }
            Admission::Acquire | Admission::Yield => {
                Ok(TakeoverOutcome::Started(gateway.owners.acquire(stored)))
            }
            Admission::OwnedBy(owner) => Err((
                format!(
                    "it is in use through gateway {owner}; disconnect its clients, or {}",
                    format_takeover_hint()
                ),
                self.start_time + RELEASE_GRACE_PERIOD,
            )),
            Admission::ReservedFor(other) => Err((
                format!(
                    "it is reserved for gateway {other}; connect there, or {}",
                    format_takeover_hint()
                ),
                self.start_time,
            )),
        }
    }

    /// If the swap fails, the next look at the record repeats it.
    async fn request_handover(&self, stored: StoredRecord) {
        let StoredRecord { revision, mut record } = stored;
        if record.handover_request.as_ref() != Some(&self.gateway.name) {
            record.handover_request = Some(self.gateway.name.clone());
            record.version += 1;
            self.gateway.metadata.swap_record(revision, &record).await;
        }
    }
}
