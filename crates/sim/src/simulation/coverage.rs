//! Counts of the rare states that runs reach. They show that the checks had something to check.

use std::collections::BTreeMap;

use mirrorvol_core::{
    classification::{Divergence, Verdict},
    coordinator::{CloseReason, Event, IoError, IoReply, SessionFailure},
    lineage::ChangeReason,
    message::{NodeError, OwnerReply, OwnerRequest, PeerReply, Reply, Request},
    record::SwapOutcome,
    replica::MAX_WINDOW_WRITES,
};
use mirrorvol_storage::Engine;

use crate::cluster::{Channel, Cluster, Message, Notification};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Coverage(pub BTreeMap<&'static str, u64>);

impl Coverage {
    pub fn count_state(&mut self, state: &'static str) {
        *self.0.entry(state).or_default() += 1;
    }

    pub fn get_count(&self, state: &str) -> u64 {
        self.0.get(state).copied().unwrap_or(0)
    }

    pub fn merge_counts(&mut self, other: &Self) {
        for (state, count) in &other.0 {
            *self.0.entry(state).or_default() += count;
        }
    }

    /// Returns whether the message belongs to a takeover, a generation change or a resync.
    pub(super) fn count_message(
        &mut self,
        cluster: &Cluster<Engine>,
        channel: Channel,
        message: &Message,
    ) -> bool {
        let state = match (channel, message) {
            (Channel::MetadataRequest(call), Message::SwapRecord { expected, record }) => {
                let stored = cluster.read_record(cluster.get_host_volume(call.host));
                if stored.record != **expected
                    || record.membership.head == stored.record.membership.head
                {
                    return false;
                }
                (!cluster.is_call_awaited(call))
                    .then_some("commit: after its timeout or its owner's end")
            }
            (_, Message::SwapOutcome(SwapOutcome::Conflict(_))) => Some("metadata: swap conflict"),
            (_, Message::ReadRecord) => Some("metadata: linearizable read"),
            (_, Message::Request(Request::Owner { body, .. })) => match body {
                OwnerRequest::BeginResync(plan) if plan.common_sequence.is_none() => {
                    Some("resync: all regions")
                }

                OwnerRequest::BeginResync(_) => Some("resync: by bitmap, audited"),
                OwnerRequest::Write { write, acked_sequence, .. }
                    if write.sequence.count_writes_since(*acked_sequence)
                        == MAX_WINDOW_WRITES as u64 =>
                {
                    Some("write: window full")
                }
                OwnerRequest::DeleteEmpty => Some("open: damaged before generation 1"),
                OwnerRequest::Prepare(_)
                | OwnerRequest::Activate(_)
                | OwnerRequest::FinishResync { .. } => None,
                _ => return false,
            },
            (_, Message::Reply(Reply::Owner { body, .. })) => match body {
                OwnerReply::RetainedWrites(writes) if !writes.is_empty() => {
                    Some("takeover: unacknowledged writes loaded")
                }
                OwnerReply::SourceCorrupt { is_lost: true, .. } => Some("resync: with lost blocks"),
                OwnerReply::Opened { summary, .. } if summary.is_damaged => {
                    Some("open: damaged replica")
                }
                OwnerReply::Opened { summary, .. } if summary.prepared.is_some() => {
                    Some("open: prepared generation")
                }
                OwnerReply::Opened { summary, .. } if summary.resync_epoch.is_some() => {
                    Some("open: interrupted resync")
                }
                OwnerReply::Closed(NodeError::Fenced { .. }) => {
                    Some("session: fenced by a replica")
                }
                OwnerReply::Opened { .. } | OwnerReply::Prepared(_) | OwnerReply::ResyncCopied => {
                    None
                }
                _ => return false,
            },
            (_, Message::Reply(Reply::Peer { body: PeerReply::Pulled { .. }, .. })) => {
                Some("resync: pull")
            }
            (_, Message::Reply(Reply::Peer { body: PeerReply::Compared(_), .. })) => {
                Some("resync: comparison")
            }
            (_, Message::Reply(Reply::Peer { .. })) => None,
            _ => return false,
        };
        if let Some(state) = state {
            self.count_state(state);
        }
        true
    }

    pub(super) fn count_notification(&mut self, notification: &Notification) {
        self.count_state(match notification {
            Notification::Completed { result, .. } => match result {
                Ok(IoReply::Written) => "request: write acknowledged",
                Ok(IoReply::Data(_)) => "request: read served",
                Ok(IoReply::Allocation(_)) => "request: block status served",
                Err(IoError::Corrupt { .. }) => "request: no valid copy",
                Err(_) => "request: timeout",
            },
            Notification::Closed { reason, .. } => match reason {
                None => "owner: crashed",
                Some(CloseReason::Released) => "owner: released",
                Some(CloseReason::Deleted) => "owner: volume deleted",
                Some(CloseReason::Contended) => "owner: contended",
                Some(CloseReason::PromotionFailed { .. }) => "owner: promotion refused",
                Some(_) => "owner: fenced",
            },
            Notification::Reported(event) => describe_event(event),
        });
    }
}

fn describe_event(event: &Event) -> &'static str {
    match event {
        Event::GenerationCommitted(entry) => match entry.reason {
            ChangeReason::Created => "commit: created",
            ChangeReason::OwnerChanged => "commit: owner changed",
            ChangeReason::MemberRemoved => "commit: member removed",
            ChangeReason::MemberAdded => "commit: member added",
            ChangeReason::MemberRestarted => "commit: member restarted",
            ChangeReason::Forced | ChangeReason::ForcedIncomplete => "commit: forced",
        },
        Event::Classified { verdict, .. } => match verdict {
            Verdict::Blank => "verdict: blank",
            Verdict::Pending => "verdict: pending",
            Verdict::MetadataOutdated => "verdict: metadata outdated",
            Verdict::HoldsHead => "verdict: holds the head",
            Verdict::Behind { .. } => "verdict: behind",
            Verdict::Diverged(divergence) => match divergence {
                Divergence::IncompletePromotion => "verdict: diverged, incomplete promotion",
                Divergence::AlreadyQuarantined => "verdict: already quarantined",
                Divergence::BeyondHistory => "verdict: diverged beyond the history",
                Divergence::NotAnAncestor | Divergence::ResyncFromOtherHistory => {
                    "verdict: diverged, not an ancestor"
                }
                Divergence::WritesPastFork { .. } => "verdict: diverged, writes past the fork",
                Divergence::UnprovenWrites => "verdict: diverged, unproven writes",
                Divergence::ResyncBeforeForce => "verdict: diverged, resync before a promotion",
            },
        },
        Event::Ejected { cause, .. } => match cause {
            SessionFailure::Lagged(_) => "ejection: lag",
            SessionFailure::Node(NodeError::DiskFull) => "ejection: disk full",
            SessionFailure::Node(NodeError::DiskFailed(_)) => "ejection: disk failed",
            SessionFailure::SlowNode => "ejection: slow node",
            SessionFailure::Stopping => "ejection: node stopping",
            SessionFailure::LinkFailed => "ejection: link failed",
            _ => "ejection: other",
        },
        Event::ResyncStarted { .. } => "resync: started",
        Event::ResyncFailed { .. } => "resync: failed",
        Event::ResyncFinished { .. } => "resync: finished",
        Event::ReplayFinished { .. } => "replay: finished",
        Event::WritesDiscarded { .. } => "resync: discarded writes saved",
        Event::HistoryDiscarded { .. } => "resolve: history discarded",
        Event::CorruptionFound { .. } => "corruption: found",
        Event::BlockRepaired { .. } => "corruption: repaired",
        Event::ScrubFinished(_) => "scrub: finished",
    }
}
