//! The controller's temporary ownership of a volume.
//!
//! It is released on every path, also when a request is cancelled. A gateway that wants the volume
//! does not wait for that: it fences the controller.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    coordinator::CloseReason,
    id::{Name, VolumeId},
    message::{AdminReply, AdminRequest},
    record::{OwnerKind, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::find_attempt;
use mirrorvol_owner::{OwnedVolumeHandle, VolumeStatus};
use mirrorvol_policy::assessment::is_head_member;
use mirrorvol_wire::AdminError;
use tokio::time::timeout;

use crate::{context::Context, failure::Failure, replicas::call_node};

/// The longest wait for one step of an operator's request.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(20);

const HEARTBEAT_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps the reconciler of this controller away from a volume.
pub struct Claim {
    context: Arc<Context>,
    id: VolumeId,
}

impl Claim {
    pub fn new(context: &Arc<Context>, id: VolumeId) -> Self {
        *context.claims.lock().entry(id).or_default() += 1;
        Self { context: context.clone(), id }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claims = self.context.claims.lock();
        let count = claims.remove(&self.id).expect("each claim is counted");
        claims.extend((count > 1).then_some((self.id, count - 1)));
    }
}

pub struct Ownership {
    volume: OwnedVolumeHandle,
    claim: Arc<Claim>,
}

impl Ownership {
    /// Fences whoever owns `stored`, unless its epoch has changed since it was read.
    pub fn acquire(context: &Arc<Context>, stored: StoredRecord) -> Self {
        let claim = Arc::new(Claim::new(context, stored.record.volume.id));
        Self { volume: context.owners.acquire(stored), claim }
    }

    /// Like `acquire`, and writes the changes of `record` in the same swap. It omits them if they may
    /// repeat a write of the request's earlier attempt.
    pub fn acquire_with_change(
        context: &Arc<Context>,
        stored: StoredRecord,
        record: VolumeRecord,
    ) -> Self {
        if find_attempt().is_some_and(|it| it.has_unreplayed_update::<VolumeRecord>(&record.name)) {
            return Self::acquire(context, stored);
        }
        let claim = Arc::new(Claim::new(context, stored.record.volume.id));
        Self { volume: context.owners.acquire_with_change(stored, record), claim }
    }

    pub fn promote(context: &Arc<Context>, stored: StoredRecord, node: Name) -> Self {
        let claim = Arc::new(Claim::new(context, stored.record.volume.id));
        Self { volume: context.owners.promote(stored, node), claim }
    }

    pub fn get_volume(&self) -> &OwnedVolumeHandle {
        &self.volume
    }

    /// Returns the reason if the ownership ends first, and fails after `STEP_TIMEOUT`.
    pub async fn wait_for_step(
        &self,
        step: &str,
        condition: impl FnMut(&VolumeStatus) -> bool,
    ) -> Result<Result<VolumeStatus, CloseReason>, Failure> {
        let result = timeout(STEP_TIMEOUT, self.volume.wait_until(condition)).await;
        result.map_err(|_| build_step_timeout(step, &self.volume.get_status().record.name))
    }

    /// Records a clean release if possible, and returns once the view shows that.
    pub async fn release(self) {
        let _ = timeout(STEP_TIMEOUT, release_volume(&self.claim.context, &self.volume)).await;
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        if self.volume.get_status().close_reason.is_none() {
            let (volume, claim) = (self.volume.clone(), self.claim.clone());
            self.claim
                .context
                .releases
                .spawn(async move { release_volume(&claim.context, &volume).await });
        }
    }
}

pub fn build_step_timeout(step: &str, name: &Name) -> Failure {
    let message = format!(
        "{step} of volume {name} did not finish within {STEP_TIMEOUT:?}; see `mirrorvol volume \
         status {name}`, and try again"
    );
    Failure::new(ErrorCode::Unavailable, message)
}

async fn release_volume(context: &Context, volume: &OwnedVolumeHandle) {
    volume.release();
    volume.wait_until_closed().await;
    // The claim lasts until then, or the reconciler would see an owner that nothing releases.
    let _ = context.synchronize_view().await;
}

#[derive(Clone, Copy, PartialEq)]
pub enum OwnerLiveness {
    Registered,
    /// A gateway whose lease has lapsed, but a node receives its heartbeats. A controller has no guest
    /// to protect, and can finish no repair without etcd.
    HeardByNodes,
    /// A gateway whose lease has lapsed, while no node that could hear it answers this controller.
    Unknown,
    Absent,
}

pub async fn read_owner_liveness(
    context: &Context,
    record: &VolumeRecord,
) -> Result<OwnerLiveness, Failure> {
    let Some(owner) = &record.membership.owner else { return Ok(OwnerLiveness::Absent) };
    let nodes = record.membership.assignments.iter().map(|assignment| &assignment.node);
    let mut nodes = Vec::from_iter(nodes.filter(|_| owner.kind == OwnerKind::Gateway));
    let has_live_member = {
        let view = &context.watcher.read_state().view;
        if view.is_owner_live(owner) {
            return Ok(OwnerLiveness::Registered);
        }
        let is_live = |node: &Name| view.find_live_process(node).is_some();
        let has_live_member =
            nodes.iter().any(|node| is_live(node) && is_head_member(record, node));
        // A dead node would delay every takeover. But a fault of etcd can end all leases at once.
        nodes.retain(|node| !has_live_member || is_live(node));
        has_live_member
    };
    // An owner ends its heartbeats once it has registered again, so the nodes are asked first.
    let request = AdminRequest::QueryHeartbeat { volume: record.volume.id };
    let queries = (nodes.iter())
        .map(|node| timeout(HEARTBEAT_QUERY_TIMEOUT, call_node(context, node, request.clone())));
    let (mut is_heard, mut has_evidence) = (false, nodes.is_empty());
    for (node, result) in nodes.iter().zip(join_all(queries).await) {
        let Ok(reply @ (Ok(_) | Err(AdminError::Refused { .. }))) = result else { continue };
        is_heard |= reply.is_ok_and(|reply| reply == AdminReply::Heartbeat(Some(owner.id)));
        // A gateway can serve without reaching any node but the members.
        has_evidence |= !has_live_member || is_head_member(record, node);
    }
    Ok(if context.metadata.is_owner_live(owner).await? {
        OwnerLiveness::Registered
    } else if is_heard {
        OwnerLiveness::HeardByNodes
    } else if !has_evidence {
        OwnerLiveness::Unknown
    } else {
        OwnerLiveness::Absent
    })
}
