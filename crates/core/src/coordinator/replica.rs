//! What the owner knows of a replica while its session is open.

use std::time::Duration;

use super::{
    backlog::Backlog, dependencies::Dependencies, request_timers::RequestTimers, stream::Stream,
};
use crate::{
    classification::Verdict,
    counter::Sequence,
    lineage::{Generation, GenerationId, Member},
    proof::Answer,
    record::VolumeRecord,
    replica::ReplicaSummary,
};

#[derive(Clone, Hash)]
enum State {
    Idle,
    Resyncing(Stream),
    Following {
        origin: Origin,
        /// It made no progress for its stall timeout, and has not caught up since.
        is_stalled: bool,
    },
}

/// How a follower reached its position.
#[derive(Clone, Copy, PartialEq, Hash)]
enum Origin {
    /// It was current when it answered, or a generation has named it since.
    Current,
    /// It was resynced in the head generation. It confirmed writes before the record that gives it
    /// their position was durable, so it counts toward no majority until the next generation.
    Resynced,
    /// It was ejected, and has followed the writes since.
    Ejected,
}

#[derive(Clone, Copy)]
pub enum Role<'a> {
    /// Not classified yet, unproven, quarantined, or waiting for its resync to begin.
    Idle,
    Resyncing(&'a Stream),
    /// It has been sent a prefix of this owner's writes that includes all acknowledged ones.
    Following,
}

/// The progress of `SaveRetainedWrites`, which is sent at most once in a session.
#[derive(Clone, Copy, PartialEq, Hash)]
enum SaveState {
    NotRequested,
    /// The resync that discards the writes must wait.
    Running,
    Finished,
}

#[derive(Clone, Hash)]
pub struct RemoteReplica {
    pub member: Member,
    /// As of the opening. It stays exact until the replica follows or is resynced.
    pub summary: ReplicaSummary,
    /// The last write of its unfinished resync, as of the opening.
    stream_sequence: Sequence,
    /// The number of the first read or swap of the record that starts after the opening.
    pub first_operation_number: u64,
    pub verdict: Verdict,
    state: State,
    /// The owner asked for its unacknowledged writes, and they did not reach its position.
    pub lacks_retained_writes: bool,
    save_state: SaveState,
    pub dependencies: Dependencies,
    pub is_full: bool,
    pub size_bytes: u64,
    pub has_snapshot_area: bool,
    pub sent_sequence: Sequence,
    pub durable_sequence: Sequence,
    pub prepared_id: Option<GenerationId>,
    /// The last read round that a `Confirm` or a `Read` was sent for.
    pub sent_round: u64,
    /// The last read round that a `Confirm` was sent for.
    pub expected_round: u64,
    pub confirmed_round: u64,
    /// When the node last reported that a request waits for its turn, while its disk works.
    pub deferral_time: Duration,
    pub backlog: Backlog,
    pub timers: RequestTimers,
}

impl RemoteReplica {
    pub fn new(
        member: Member,
        summary: ReplicaSummary,
        stream_sequence: Sequence,
        is_full: bool,
        first_operation_number: u64,
        now: Duration,
    ) -> Self {
        Self {
            member,
            first_operation_number,
            verdict: Verdict::Pending,
            state: State::Idle,
            lacks_retained_writes: false,
            save_state: SaveState::NotRequested,
            dependencies: Dependencies::Unchecked,
            is_full,
            size_bytes: 0,
            has_snapshot_area: false,
            sent_sequence: summary.sequence,
            durable_sequence: summary.sequence,
            summary,
            stream_sequence,
            prepared_id: None,
            sent_round: 0,
            expected_round: 0,
            confirmed_round: 0,
            deferral_time: Duration::ZERO,
            backlog: Backlog::default(),
            timers: RequestTimers::new(now),
        }
    }

    pub fn get_role(&self) -> Role<'_> {
        match &self.state {
            State::Idle => Role::Idle,
            State::Resyncing(stream) => Role::Resyncing(stream),
            State::Following { .. } => Role::Following,
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    pub fn is_following(&self) -> bool {
        matches!(self.state, State::Following { .. })
    }

    pub fn is_trailing(&self) -> bool {
        matches!(self.state, State::Following { origin: Origin::Ejected, .. })
    }

    pub fn was_resynced(&self) -> bool {
        matches!(self.state, State::Following { origin: Origin::Resynced, .. })
    }

    pub fn is_stalled(&self) -> bool {
        matches!(self.state, State::Following { is_stalled: true, .. })
    }

    pub fn get_stream_mut(&mut self) -> Option<&mut Stream> {
        match &mut self.state {
            State::Resyncing(stream) => Some(stream),
            _ => None,
        }
    }

    pub fn start_following(&mut self) {
        assert!(self.is_idle(), "only an idle replica starts to follow");
        self.state = State::Following { origin: Origin::Current, is_stalled: false };
    }

    /// The replica is sent the writes after `stream_start`.
    pub fn start_resync(&mut self, stream: Stream, stream_start: Sequence) {
        assert!(self.is_idle(), "only an idle replica starts a resync");
        (self.sent_sequence, self.durable_sequence) = (stream_start, stream_start);
        self.state = State::Resyncing(stream);
    }

    /// Returns whether the replica was being resynced. It then follows.
    pub fn finish_resync(&mut self) -> bool {
        let was_resyncing = matches!(self.state, State::Resyncing(_));
        if was_resyncing {
            self.state = State::Following { origin: Origin::Resynced, is_stalled: false };
        }
        was_resyncing
    }

    /// Notes that a generation with this follower was committed.
    pub fn record_join(&mut self) {
        self.set_origin(Origin::Current);
    }

    /// Notes that a generation without this follower has replaced one with it.
    pub fn record_ejection(&mut self) {
        self.set_origin(Origin::Ejected);
    }

    fn set_origin(&mut self, next_origin: Origin) {
        let State::Following { origin, .. } = &mut self.state else {
            panic!("only a follower joins or is ejected");
        };
        *origin = next_origin;
    }

    /// Returns whether that is a change. Only a follower can be stalled.
    pub fn set_stalled(&mut self, value: bool) -> bool {
        let State::Following { is_stalled, .. } = &mut self.state else { return false };
        std::mem::replace(is_stalled, value) != value
    }

    /// Returns whether `SaveRetainedWrites` must be sent.
    pub fn start_save(&mut self) -> bool {
        self.advance_save(SaveState::NotRequested, SaveState::Running)
    }

    /// Returns whether a save was running.
    pub fn finish_save(&mut self) -> bool {
        self.advance_save(SaveState::Running, SaveState::Finished)
    }

    pub fn is_saving_writes(&self) -> bool {
        self.save_state == SaveState::Running
    }

    fn advance_save(&mut self, expected: SaveState, next: SaveState) -> bool {
        let is_expected = self.save_state == expected;
        if is_expected {
            self.save_state = next;
        }
        is_expected
    }

    /// Returns whether the replica would look like this if a restore had erased the owner of `record`, and
    /// another owner had promoted it or were committing its prepared entry. No fence need show that,
    /// since a promotion needs none on the head's members, and the other owner may have a lower epoch.
    pub fn may_hold_foreign_commit(&self, record: &VolumeRecord) -> bool {
        let may_be_committed = |entry: &Generation| {
            entry.is_forced()
                || (entry.parent_id == record.get_head_id()
                    && entry.epoch != record.membership.epoch)
        };
        matches!(self.verdict, Verdict::Diverged(_))
            || self.summary.prepared.as_ref().is_some_and(may_be_committed)
    }

    /// Returns the last write in the head of `record` that the replica had stored when it answered: at
    /// its position, or from the stream of a resync by the owner that committed the head.
    pub fn find_last_head_write(&self, record: &VolumeRecord) -> Option<Sequence> {
        let (head, summary) = (record.membership.head.as_ref()?, &self.summary);
        let has_stream =
            summary.resync_epoch == Some(head.epoch) && summary.stream_generation.is_some();
        let position = (summary.lineage.get_last_id() == head.id).then_some(summary.sequence);
        position.max(has_stream.then_some(self.stream_sequence))
    }

    /// Like `find_last_head_write`, without the writes that the start of a resync has dropped.
    pub fn find_last_retained_write(&self, record: &VolumeRecord) -> Option<Sequence> {
        let sequence = self.find_last_head_write(record)?;
        let is_dropped =
            self.summary.stream_generation.is_some() && sequence != self.stream_sequence;
        (!is_dropped).then_some(sequence)
    }

    pub fn has_unconfirmed_writes(&self) -> bool {
        self.sent_sequence > self.durable_sequence
    }

    pub fn has_unanswered_requests(&self) -> bool {
        self.has_unconfirmed_writes() || self.expected_round > self.confirmed_round
    }

    pub fn get_answer(&self) -> Answer<'_> {
        let Self { ref member, ref summary, verdict, lacks_retained_writes, .. } = *self;
        Answer { member, summary, verdict, lacks_retained_writes }
    }
}
