//! The owner's view of the volume, as it is published in the record.

use super::{
    interface::SessionFailure,
    io::Io,
    membership::Membership,
    replica::{RemoteReplica, Role},
    session::{LatencyState, ReplicaSession, SessionState},
    takeover::{Takeover, list_replica_evidence},
    volume::OwnedVolume,
};
use crate::{
    classification::{Verdict, is_member_at_head},
    forks::record_forks,
    lineage::Position,
    message::NodeError,
    proof::compute_acked_position,
    record::{
        ABSENT_QUARANTINE_REASON, AckedPosition, Assignment, Availability, Branch, OwnerReport,
        ReplicaReport, ReplicaState, ScrubProgress, VolumeRecord,
    },
    replica::ReplicaSummary,
    saved_acked_position::SavedAckedPosition,
    snapshot::answer_area_request,
};

/// A takeover that cannot succeed without a silent node waits this many more `takeover_timeout`s.
const REQUIRED_ANSWER_TIMEOUT_COUNT: u32 = 9;

/// Derives what the record should hold from the state of the coordinator's parts.
pub struct Reporter<'a> {
    pub volume: &'a OwnedVolume,
    pub takeover: &'a Takeover,
    pub membership: &'a Membership,
    pub io: &'a Io,
    /// The owner is about to release the volume, so it will not see another write confirmed.
    pub is_final: bool,
}

impl Reporter<'_> {
    pub fn build_record(&self) -> VolumeRecord {
        let OwnedVolume { record: access, context, .. } = self.volume;
        let mut record = access.build_ownership_record(context);
        if !access.is_acquired() {
            record.membership.unwitnessed_promotion =
                self.takeover.is_acquiring_for_promotion().then_some(record.membership.epoch);
            if let Some(gateway) = context.owner.get_gateway()
                && record.matches_acked_position_file(context.config.acked_position_file_id)
            {
                record.add_final_acked_position(gateway, self.takeover.get_saved_acked_position());
            }
            return record;
        }
        if access.is_serving() {
            // Proceeding without a gateway does not cover the writes that this owner has yet to acknowledge.
            let head_id = record.get_head_id();
            record
                .membership
                .final_acked_position_generation
                .take_if(|id| *id == head_id && self.volume.owns_head());
            let entry = self.membership.get_committable_entry(self.volume);
            if let Some(entry) = entry {
                if entry.is_forced() {
                    record.membership.last_forced_epoch = entry.epoch;
                    record.membership.last_forced_id = Some(entry.id);
                    if let Some(state) = &mut record.clone_state {
                        state.progress = Default::default();
                    }
                    let assignments = record.membership.assignments.iter_mut();
                    let promoted = assignments.filter(|it| entry.find_member(&it.node).is_some());
                    promoted.for_each(|assignment| assignment.unwitnessed_version = None);
                    if record.volume.snapshot_area.is_some() {
                        record.snapshots.request_confirmation();
                        for open in entry.members.iter().filter_map(|it| self.volume.find_open(it))
                        {
                            record.snapshots.note_promotion(&open.summary);
                        }
                    }
                }
                if let Some(scrub) = &mut record.specification.surplus_scrub {
                    scrub.nodes.retain(|node| entry.find_member(node).is_none());
                }
                record.status.lost_blocks.is_check_pending |=
                    !record.status.lost_blocks.extents.is_empty();
                let answered_nodes = self.takeover.get_answered_nodes();
                let ancestry = self.membership.get_ancestry();
                record_forks(&mut record.membership, ancestry, entry, answered_nodes);
                record.membership.head = Some(entry.clone());
                record.membership.stored_positions.0.clear();
                record.membership.min_takeover_position = None;
                record.membership.successor_sequences.clear();
                record.membership.removed_members.clear();
            } else if self.membership.is_changing() {
                // Keep the record free for the commit, which writes are waiting for.
                return record;
            }
            if entry.is_none() {
                let ancestry = self.membership.get_ancestry();
                self.takeover.record_position(self.volume, ancestry, &mut record);
            }
            let open_sessions = self.volume.sessions.iter().filter_map(ReplicaSession::get_open);
            record.expire_waiver(open_sessions.map(|open| &open.member));
            self.record_target_disks(&mut record);
            self.record_stream_origins(&mut record);
            if access.is_acked_position_due(context.get_time()) {
                record.membership.acked_position = self.compute_acked_position(false);
            }
            // A quarantine waits for the verification, and is not reported before it is sent.
            let is_undecided =
                self.get_availability() == Availability::Starting || access.is_verification_due();
            if entry.is_some() || !is_undecided {
                record.status.report = self.build_report();
            }
            if entry.is_none() && !is_undecided && !self.takeover.is_adopted() {
                let generation = record.get_head_id();
                for (node, sequence) in
                    self.takeover.get_stored_positions().iterate_sequences(generation)
                {
                    record
                        .membership
                        .stored_positions
                        .raise_position(node, Position { generation, sequence });
                }
            }
        }
        // Without a clean release, any member at the acked position still proves the position.
        if !access.is_serving()
            && access.is_release_requested()
            && self.volume.owns_head()
            && !self.volume.window.is_empty()
        {
            let window = &self.volume.window;
            record.record_unanswered_writes(
                window.get_acked_sequence(),
                window.get_issued_sequence(),
            );
        }
        record.specification.required_scrub_request =
            record.specification.required_scrub_request.max(self.volume.required_scrub_request);
        if let Some(mut result) = self.io.get_scrub_result() {
            // A scrub that read some block on no replica has not found all lost blocks.
            // Nor has a resumed one that turns out to have started too early.
            if result.replica_count == 0 || result.epoch < self.volume.min_scrub_epoch {
                result.epoch = record.status.last_scrub.epoch;
                if record.has_unknown_lost_blocks() {
                    record.specification.required_scrub_request =
                        record.specification.required_scrub_request.max(result.request + 1);
                }
            }
            record.status.last_scrub = result;
        }
        let progress = self.io.get_scrub_checkpoint().or(record.status.scrub_progress.take());
        record.status.scrub_progress = progress.filter(|ScrubProgress { result, .. }| {
            result.request > record.status.last_scrub.request
                && result.epoch >= self.volume.min_scrub_epoch
        });
        record.snapshots.withdraw_blocked_creations(&self.get_availability());
        if access.is_serving() && self.get_availability() == Availability::Writable {
            answer_area_request(&mut record, self.can_allocate_blocks());
        }
        self.io.publish_snapshots(&mut record.snapshots);
        if !access.is_serving() {
            self.io.withdraw_revert(&mut record);
        }
        self.io.publish_copy_progress(&mut record);
        if let Some(lost_blocks) = self.io.summarize_lost_blocks(record.get_head_id()) {
            record.status.lost_blocks = lost_blocks;
        }
        self.record_replaced_disks(&mut record);
        self.takeover.record_acked_position_verdicts(&mut record);
        record.membership.are_members_compared |= self.io.has_compared_members();
        for file in self.volume.unreported_files.get_files() {
            record.status.discarded_writes.add_file(file.clone());
        }
        if self.takeover.is_adopted() && !access.is_verification_due() {
            self.record_quarantines(&mut record);
        }
        record
    }

    /// Only the owner that committed the head knows exactly what was acknowledged in it. Another
    /// one publishes what the replicas have shown, so that their evidence outlives them.
    pub fn compute_acked_position(&self, is_clean_release: bool) -> AckedPosition {
        let record = self.volume.record.get_stored();
        let (sequence, is_clean_release) = if self.volume.owns_head() && self.takeover.is_adopted()
        {
            (self.volume.window.get_acked_sequence(), is_clean_release)
        } else if self.takeover.get_recorded_acked_sequence(record)
            > compute_acked_position(record, &[])
        {
            (self.takeover.get_recorded_acked_sequence(record), false)
        } else {
            return record.membership.acked_position;
        };
        AckedPosition {
            position: Position { generation: record.get_head_id(), sequence },
            is_clean_release,
        }
    }

    pub fn get_availability(&self) -> Availability {
        if self.takeover.is_undecided(self.volume) || self.volume.sessions.is_empty() {
            return Availability::Starting;
        }
        let is_readable = |session: &ReplicaSession| self.volume.get_reader(session).is_some();
        let can_serve = !self.takeover.is_blocked_by_etcd_restart(self.volume);
        if can_serve && self.volume.has_enough_followers() {
            if self.volume.owns_head() { Availability::Writable } else { Availability::Starting }
        } else if self.is_awaiting_first_answers() {
            Availability::Starting
        } else if can_serve && self.volume.sessions.iter().any(is_readable) {
            Availability::ReadOnly
        } else {
            let replicas = list_replica_evidence(self.volume);
            let is_confirmed = self.takeover.is_record_confirmed(self.volume);
            let evidence = self.takeover.build_evidence(self.volume, &replicas, is_confirmed);
            Availability::Unavailable {
                waiting_for: evidence.iterate_absent_nodes().cloned().collect(),
            }
        }
    }

    /// Returns whether a node has neither answered this takeover nor failed. When thousands of
    /// volumes are attached at once, connections to healthy nodes exceed `takeover_timeout`.
    fn is_awaiting_first_answers(&self) -> bool {
        let extension = self.volume.context.config.takeover_timeout * REQUIRED_ANSWER_TIMEOUT_COUNT;
        !self.volume.owns_head()
            && self.volume.sessions.iter().any(|session| {
                session.failure.is_none()
                    && matches!(session.state, SessionState::Opening { deadline }
                        if self.volume.context.get_time() < deadline + extension)
            })
    }

    /// Describes the state in which the entry being committed, if any, is the head.
    pub fn build_report(&self) -> OwnerReport {
        let entry = self.membership.get_committable_entry(self.volume);
        let availability = match entry {
            Some(entry) if !entry.is_forced() => Availability::Writable,
            _ => self.get_availability(),
        };
        let replicas = self.volume.sessions.iter().map(|session| {
            let open = session.get_open();
            let (state, reason) = match open {
                Some(open) => self.describe_replica(session, open),
                None => {
                    let failure = session.failure.as_ref().map(ToString::to_string);
                    let state = if session.is_answer_expected(self.volume.context.get_time()) {
                        ReplicaState::Behind
                    } else {
                        ReplicaState::Offline
                    };
                    (state, failure.or(Some("it has not answered".into())))
                }
            };
            let progress = match session.get_role() {
                Some(Role::Resyncing(stream)) => stream.progress,
                _ => None,
            };
            let incarnation = open.map(|open| open.member.incarnation);
            let idle = open.filter(|open| open.is_idle());
            let last_generation_number =
                idle.and_then(|open| Some(open.summary.lineage.get_last()?.number));
            let node = session.node.clone();
            ReplicaReport {
                slowness: session.health.slowness,
                may_have_diverged: idle.is_some_and(|open| {
                    matches!(open.verdict, Verdict::Pending | Verdict::Diverged(_))
                }),
                is_mixed: idle.is_some_and(|open| open.summary.resync_epoch.is_some()),
                node,
                state,
                incarnation,
                reason,
                progress,
                last_generation_number,
                last_sequence: idle.map(|open| open.summary.sequence),
            }
        });
        let evidence = match availability {
            Availability::Unavailable { .. } => Some(self.takeover.report_evidence(self.volume)),
            Availability::Starting if entry.is_none() => {
                self.volume.record.get_stored().status.report.evidence.clone()
            }
            _ => None,
        };
        OwnerReport { availability, replicas: replicas.collect(), evidence }
    }

    /// Returns whether `report` differs from the stored one only in resyncs that are under way.
    pub fn is_progress_report(&self, report: &OwnerReport) -> bool {
        let stored = &self.volume.record.get_stored().status.report;
        let is_progress =
            |((old, new), session): ((&ReplicaReport, &ReplicaReport), &ReplicaSession)| {
                let is_under_way = matches!(session.get_role(), Some(Role::Resyncing(_)));
                old == new || (is_under_way && old.state != ReplicaState::InSync)
            };
        self.volume.record.is_serving()
            && report.availability == stored.availability
            && report.replicas.len() == stored.replicas.len()
            && stored
                .replicas
                .iter()
                .zip(&report.replicas)
                .zip(&self.volume.sessions)
                .all(is_progress)
    }

    fn describe_replica(
        &self,
        session: &ReplicaSession,
        open: &RemoteReplica,
    ) -> (ReplicaState, Option<String>) {
        let head = self.membership.get_committable_entry(self.volume).or(self
            .volume
            .record
            .get_stored()
            .membership
            .head
            .as_ref());
        let is_member = head.is_some_and(|head| head.members.contains(&open.member));
        let (record, verdict) = (self.volume.record.get_stored(), open.verdict);
        // Only the answer to a proposal shows that the end of a resync is durable.
        let has_stored_position =
            !open.was_resynced() || self.membership.get_committable_entry(self.volume).is_some();
        // The controller retries no takeover for a quarantined replica, and `volume resolve` needs
        // its entry in `quarantined`.
        let is_quarantine_pending = self.volume.record.is_verification_due()
            && record.membership.quarantined.iter().all(|branch| branch.node != session.node);
        let (state, reason) = match (open.get_role(), verdict) {
            (Role::Idle, Verdict::Diverged(_)) if is_quarantine_pending => {
                (ReplicaState::Behind, format!("{verdict}; its quarantine waits for etcd"))
            }
            (Role::Idle, Verdict::Diverged(_)) => (ReplicaState::Quarantined, verdict.to_string()),
            _ if self.volume.is_replacing_quarantine(open) => {
                (ReplicaState::Quarantined, ABSENT_QUARANTINE_REASON.into())
            }
            _ if open.is_full => (ReplicaState::Offline, NodeError::DiskFull.to_string()),
            (Role::Following, _)
                if is_member && has_stored_position && !self.is_left_behind(session) =>
            {
                return (ReplicaState::InSync, None);
            }
            (Role::Following, _) if session.health.slowness.is_some() => {
                (ReplicaState::Behind, "its node is slow, so writes do not wait for it".into())
            }
            (Role::Following, _) if open.is_stalled() => {
                (ReplicaState::Behind, "it has stalled, so writes do not wait for it".into())
            }
            (Role::Following, _) if is_member && self.is_left_behind(session) => {
                (ReplicaState::Behind, "it has not confirmed the last writes".into())
            }
            (Role::Following, _) => (
                ReplicaState::Behind,
                "it is current, and waits for a generation that names it".into(),
            ),
            (Role::Resyncing(stream), _) => {
                (ReplicaState::Resyncing, format!("copying from {}", stream.describe_sources()))
            }
            (Role::Idle, _)
                if !self.takeover.is_adopted()
                    && is_member_at_head(record, &open.member, &open.summary) =>
            {
                (ReplicaState::Unproven, self.explain_missing_proof(&open.summary))
            }
            (Role::Idle, _) if record.awaits_witnesses(&session.node) => (
                ReplicaState::Behind,
                "its assignment takes effect once half of all nodes have recorded it, and with four \
                 racks or more, two nodes outside each rack; start the nodes that are down, or \
                 remove all of them"
                    .into(),
            ),
            (Role::Idle, _) => {
                let reason = open.dependencies.explain_delay(record);
                (ReplicaState::Behind, reason.unwrap_or_else(|| verdict.to_string()))
            }
        };
        // It is kept until the replica follows the writes, so it shows why resyncs keep failing.
        match session.failure.as_ref().filter(|it| **it != SessionFailure::LinkFailed) {
            Some(failure) if matches!(state, ReplicaState::Behind | ReplicaState::Resyncing) => {
                (state, Some(format!("{reason}; its previous session ended: {failure}")))
            }
            _ => (state, Some(reason)),
        }
    }

    /// Returns whether this member lacks an inherited write that a read may have returned, or a majority
    /// has acknowledged writes that it is not about to store.
    fn is_left_behind(&self, session: &ReplicaSession) -> bool {
        let volume = self.volume;
        let is_delayed =
            session.get_latency_state() != LatencyState::Normal || !volume.can_acknowledge();
        let lacks_acked_write = (session.get_open())
            .is_some_and(|open| open.durable_sequence < volume.window.get_acked_sequence());
        let lacks_inherited_write = !volume.owns_head()
            && self.membership.get_committable_entry(volume).is_none()
            && (session.get_open())
                .is_some_and(|open| open.durable_sequence < volume.window.get_inherited_sequence());
        lacks_inherited_write
            || (volume.record.get_stored().has_majority_head()
                && (!volume.is_awaited(session)
                    || (is_delayed && lacks_acked_write)
                    || (self.is_final && session.has_unconfirmed_writes())))
    }

    fn explain_missing_proof(&self, summary: &ReplicaSummary) -> String {
        let record = self.volume.record.get_stored();
        let recorded_acked_sequence = self.takeover.get_recorded_acked_sequence(record);
        let head_number = record.membership.head.as_ref().map_or(0, |head| head.number);
        let later_acked_position = (record.membership.saved_acked_positions.iter())
            .find(|it| it.generation_number > head_number && it.sequence > summary.sequence);
        let obstacle = if let Some(SavedAckedPosition { sequence, .. }) = later_acked_position {
            format!(
                "a gateway acknowledged write {sequence} in a generation that etcd has lost: start \
                 every node, and run `mirrorvol cluster rebuild --restored`"
            )
        } else if summary.sequence < recorded_acked_sequence {
            format!("write {recorded_acked_sequence} was acknowledged: its disk was rolled back")
        } else if let Some(SavedAckedPosition { sequence, .. }) =
            self.takeover.find_lost_acked_position()
        {
            format!(
                "it lacks the write {sequence} that a gateway acknowledged in an earlier \
                 generation: its disk was rolled back"
            )
        } else if let Some(sequence) =
            record.get_max_takeover_sequence().filter(|&it| summary.sequence > it)
        {
            format!("a client has read the volume as of write {sequence}, from an absent member")
        } else if summary.is_damaged {
            "its files are damaged".into()
        } else if summary.resync_epoch.is_some() {
            "its resync was interrupted".into()
        } else if let Some((node, sequence)) = self
            .takeover
            .get_stored_positions()
            .find_write_after(record.get_head_id(), summary.sequence)
        {
            format!(
                "{node} has stored write {sequence}: if that was acknowledged, this disk was rolled back"
            )
        } else if !self.takeover.is_record_confirmed(self.volume) {
            "all of etcd has restarted, and nothing shows that etcd or this disk was not rolled back".into()
        } else {
            "nothing shows that its disk was not rolled back".into()
        };
        format!("it holds the head generation up to write {}, but {obstacle}", summary.sequence)
    }

    /// A resync must also work without the metadata store, so each disk is recorded before it needs
    /// one. The disk of a running resync replaces it, in a swap that also publishes the acked position.
    fn record_target_disks(&self, record: &mut VolumeRecord) {
        let (Some(head), stored) = (&record.membership.head, self.volume.record.get_stored())
        else {
            return;
        };
        for Assignment { node, target_disk_id, .. } in &mut record.membership.assignments {
            let session = self.volume.sessions.iter().find(|it| it.node == *node);
            let open = session.and_then(ReplicaSession::get_open);
            let known_disk_id = stored.find_expected_disk(node);
            *target_disk_id = match open {
                _ if head.find_member(node).is_some()
                    && !record.membership.removed_members.contains(node) =>
                {
                    None
                }
                Some(open) if !open.is_idle() || known_disk_id.is_none() => {
                    Some(open.member.disk_id)
                }
                _ => known_disk_id,
            };
        }
    }

    fn record_replaced_disks(&self, record: &mut VolumeRecord) {
        let (Some(head), stored) = (&record.membership.head, self.volume.record.get_stored())
        else {
            return;
        };
        let may_have_lost_blocks =
            !record.status.lost_blocks.extents.is_empty() || record.has_unknown_lost_blocks();
        for Assignment { node, has_replaced_disk, .. } in &mut record.membership.assignments {
            let session = self.volume.sessions.iter().find(|it| it.node == *node);
            if let Some(open) =
                session.and_then(ReplicaSession::get_open).filter(|it| !it.is_idle())
            {
                *has_replaced_disk |= stored.awaits_former_disk(node, open.member.disk_id);
            }
            if head.find_member(node).is_some() && !may_have_lost_blocks {
                *has_replaced_disk = false;
            }
        }
    }

    /// A full follower is ejected only if enough others are not low on space.
    fn can_allocate_blocks(&self) -> bool {
        let followers =
            self.volume.sessions.iter().filter(|it| it.get_writable_follower().is_some());
        followers.clone().all(|it| !it.is_space_exhausted)
            || (self.volume.record.get_stored())
                .has_min_write_racks(followers.filter(|it| !it.is_space_low).map(|it| &it.node))
    }

    fn record_stream_origins(&self, record: &mut VolumeRecord) {
        for assignment in &mut record.membership.assignments {
            let session = self.volume.sessions.iter().find(|it| it.node == assignment.node);
            if let Some(Role::Resyncing(stream)) = session.and_then(ReplicaSession::get_role) {
                assignment.stream_origin = Some((stream.generation, record.membership.epoch));
            }
        }
    }

    fn record_quarantines(&self, record: &mut VolumeRecord) {
        let is_assigned = |branch: &Branch| {
            self.volume.record.get_stored().find_assignment(&branch.node).is_some()
        };
        record.membership.quarantined.retain(is_assigned);
        record.membership.discards.retain(is_assigned);
        for session in &self.volume.sessions {
            let Some(open) = session.get_open() else { continue };
            let is_other = |branch: &Branch| branch.node != session.node;
            match open.verdict {
                Verdict::Pending => {}
                _ if self.volume.is_replacing_quarantine(open) => {}
                Verdict::Diverged(_) if open.is_idle() => {
                    let branch = Branch::from_summary(session.node.clone(), &open.summary);
                    if !record.membership.quarantined.contains(&branch) {
                        record.membership.quarantined.retain(is_other);
                        record.membership.quarantined.push(branch);
                    }
                }
                _ => {
                    record.membership.quarantined.retain(is_other);
                    record.membership.discards.retain(is_other);
                }
            }
        }
    }
}
