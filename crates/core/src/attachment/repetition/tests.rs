use std::{cell::RefCell, rc::Rc};

use super::*;
use crate::{
    attachment::{
        Access, Attachment, ClientConnection, ClientRequest, ConnectionId, Principal, RequestSink,
        RequestTable,
    },
    block::ChecksumKey,
    coordinator::{IoReply, IoRequest, RequestId},
    id::{AttachmentId, VolumeId},
    lineage::{ChangeReason, Generation},
    replica::VolumeDescriptor,
};

/// Each generation has its gateway, or "" for a controller, and its write count. Their epochs count
/// from 1. The writer of `local` has `listed_epoch`, and `local` owns the volume in `owner_epoch`.
fn search_history(
    generations: &[(&str, u64)],
    listed_epoch: u64,
    owner_epoch: u64,
) -> ForeignWrites {
    let (mut sequence, local) = (Sequence::ZERO, "local".parse::<Name>().unwrap());
    let build_generation = |(epoch, &(gateway, write_count)): (u64, &(&str, u64))| {
        let reason = ChangeReason::OwnerChanged;
        let generation = Generation::new(None, sequence, Epoch(epoch), Vec::new(), reason, 0);
        sequence += write_count;
        generation.with_gateway(gateway.parse().ok(), None)
    };
    let ancestry = (1..).zip(generations).map(build_generation).collect();
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let mut record = VolumeRecord::new("volume".parse().unwrap(), volume, 2, []);
    let principal = Principal::User { uid: None };
    let writer = Attachment::new(AttachmentId(1), local.clone(), principal, Access::ReadWrite);
    record.attachments.entries.push(Attachment { listed_epoch: Epoch(listed_epoch), ..writer });
    record.membership.epoch = Epoch(owner_epoch);
    find_foreign_writes(&record, &local, &ancestry, sequence)
}

#[test]
fn only_writes_of_another_gateway_after_those_of_the_present_writer_count() {
    let (own, until) = (ForeignWrites::Own, |epoch| ForeignWrites::Until(Epoch(epoch)));
    let (earlier, only) = (ForeignWrites::Earlier, ForeignWrites::Only);
    for (generations, listed_epoch, owner_epoch, expected) in [
        (&[("local", 1), ("other", 1)][..], 1, 3, until(2)),
        (&[("local", 1), ("other", 1), ("other", 1), ("", 1), ("local", 0)], 1, 6, until(3)),
        // The present owner's writes do not hide them.
        (&[("local", 1), ("other", 1), ("local", 1)], 1, 3, until(2)),
        (&[("local", 1), ("other", 1), ("local", 1)], 1, 4, earlier),
        // The destination has taken the volume from a failed source, and has no guest.
        (&[("local", 1), ("other", 0)], 1, 3, own),
        (&[("local", 1), ("", 1)], 1, 3, own),
        // This is the destination, also if it has been the owner, or the guest has been here before.
        (&[("other", 1), ("local", 0), ("other", 1)], 1, 4, only),
        (&[("local", 1), ("other", 1), ("other", 1)], 3, 4, only),
        (&[("local", 1), ("other", 1), ("local", 1)], 3, 4, own),
        (&[("local", 1), ("local", 0)], 2, 3, ForeignWrites::None),
    ] {
        let actual = search_history(generations, listed_epoch, owner_epoch);
        assert_eq!(actual, expected, "{generations:?} {listed_epoch} {owner_epoch}");
    }
}

#[derive(Default)]
struct RecordingConnection(RefCell<Vec<(u64, IoError)>>);

impl ClientConnection for RecordingConnection {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.0.borrow_mut().push((tag, result.unwrap_err()));
    }

    fn is_disconnected(&self) -> bool {
        false
    }

    fn close_connection(&self, reason: &str) {
        panic!("the connection was closed: {reason}");
    }

    fn repeats_request(&self, error: &IoError) -> bool {
        *error == IoError::Timeout
    }
}

struct RecordingSink {
    foreign_writes: ForeignWrites,
    offsets: Vec<u64>,
    last_notice_time: Duration,
}

impl RequestSink for RecordingSink {
    fn submit_request(&mut self, _: RequestId, request: IoRequest, _: Duration) {
        self.offsets.push(request.get_bytes().start);
    }

    fn cancel_client(&mut self, _: u64) {}

    fn find_foreign_writes(&self) -> ForeignWrites {
        self.foreign_writes
    }

    fn get_last_notice_time(&self) -> Duration {
        self.last_notice_time
    }
}

struct Fixture {
    table: RequestTable<Rc<RecordingConnection>>,
    connection: Rc<RecordingConnection>,
    sink: RecordingSink,
    now: Duration,
}

impl Fixture {
    /// Its first owner has the write 1, from the time of 1 s.
    fn create_with_write() -> Self {
        let sink = RecordingSink {
            foreign_writes: ForeignWrites::None,
            offsets: Vec::new(),
            last_notice_time: Duration::ZERO,
        };
        let (table, connection, now) = Default::default();
        let mut fixture = Self { table, connection, sink, now };
        fixture.table.add_connection(ConnectionId(0), fixture.connection.clone(), &mut ());
        fixture.start_ownership(ForeignWrites::None);
        fixture.submit_write(1, None);
        assert_eq!(fixture.take_outcomes(), (vec![1], vec![]));
        fixture
    }

    /// `tag` is also its offset. Each call takes a second.
    fn submit_write(&mut self, tag: u64, first_attempt_seconds: Option<u64>) {
        let build_attempt = |seconds| FirstAttempt::NotBefore(Duration::from_secs(seconds));
        self.submit_attempt(tag, first_attempt_seconds.map(build_attempt));
    }

    fn submit_attempt(&mut self, tag: u64, first_attempt: Option<FirstAttempt>) {
        self.now += Duration::from_secs(1);
        let request = IoRequest::Write { offset_bytes: tag, data: vec![1].into() };
        let batch = [ClientRequest { tag, request, first_attempt }].into_iter();
        self.table.submit_batch(ConnectionId(0), batch, &mut self.sink, self.now);
    }

    fn start_ownership(&mut self, foreign_writes: ForeignWrites) {
        self.table.recall_requests();
        self.sink.foreign_writes = foreign_writes;
        self.table.start_forwarding(&mut self.sink, self.now);
    }

    /// Returns the forwarded writes and the failed ones, since the last call.
    fn take_outcomes(&mut self) -> (Vec<u64>, Vec<(u64, IoError)>) {
        (std::mem::take(&mut self.sink.offsets), self.connection.0.take())
    }
}

#[test]
fn recalled_write_waits_for_the_proof_and_fails_only_after_a_foreign_write() {
    for (foreign_writes, expected) in [
        (ForeignWrites::None, (vec![1, 2], vec![])),
        (ForeignWrites::Until(Epoch(2)), (vec![2], vec![(1, IoError::Superseded)])),
    ] {
        let mut fixture = Fixture::create_with_write();
        fixture.start_ownership(ForeignWrites::Unknown);
        fixture.submit_write(2, None);
        assert!(!fixture.table.poll_proof(&mut fixture.sink, fixture.now));
        assert_eq!(fixture.take_outcomes(), (vec![], vec![]));
        fixture.sink.foreign_writes = foreign_writes;
        assert!(fixture.table.poll_proof(&mut fixture.sink, fixture.now));
        assert_eq!(fixture.take_outcomes(), expected);
    }
}

#[test]
fn frontend_repeats_only_the_writes_that_began_after_the_foreign_one() {
    let mut fixture = Fixture::create_with_write();
    fixture.start_ownership(ForeignWrites::Unknown);
    fixture.table.expire_requests(&fixture.sink, Duration::ZERO, fixture.now);
    assert!(fixture.table.poll_proof(&mut fixture.sink, fixture.now));
    fixture.submit_write(1, Some(1));
    assert_eq!(fixture.take_outcomes(), (vec![], vec![(1, IoError::Timeout)]));
    fixture.table.expire_requests(&fixture.sink, Duration::ZERO, fixture.now);
    assert_eq!(fixture.take_outcomes(), (vec![], vec![(1, IoError::Timeout)]));

    fixture.start_ownership(ForeignWrites::Until(Epoch(2)));
    fixture.submit_write(1, Some(1));
    fixture.submit_write(2, Some(0));
    fixture.submit_write(3, Some(2));
    let failures = vec![(1, IoError::Superseded), (2, IoError::Superseded)];
    assert_eq!(fixture.take_outcomes(), (vec![3], failures));
    // That owner has stored no write, so the next one finds the same foreign write.
    fixture.start_ownership(ForeignWrites::Until(Epoch(2)));
    assert_eq!(fixture.take_outcomes(), (vec![3], vec![]));
}

#[test]
fn repeated_write_fails_only_if_another_connection_has_replaced_it() {
    for is_replaced_before_withdrawal in [false, true] {
        let mut fixture = Fixture::create_with_write();
        fixture.submit_write(2, None);
        fixture.table.add_connection(ConnectionId(1), Rc::default(), &mut fixture.sink);
        for is_withdrawal in [!is_replaced_before_withdrawal, is_replaced_before_withdrawal] {
            if is_withdrawal {
                fixture.table.withdraw_requests(ConnectionId(0), &mut fixture.sink);
            } else {
                let request = IoRequest::Write { offset_bytes: 1, data: vec![2].into() };
                let batch = [(1, request)].into_iter();
                fixture.table.submit_batch(ConnectionId(1), batch, &mut fixture.sink, fixture.now);
            }
        }
        fixture.take_outcomes();
        fixture.submit_write(1, Some(1));
        fixture.submit_write(2, Some(2));
        assert_eq!(fixture.take_outcomes(), (vec![2], vec![(1, IoError::Superseded)]));
    }
}

#[test]
fn unconfirmed_write_waits_during_a_migration_and_after_any_foreign_write() {
    let (runs, waits) = ((vec![1, 2, 3], vec![]), (vec![1, 3], vec![(2, IoError::Timeout)]));
    for (is_migrating, trusts_own_writes, foreign_writes, expected) in [
        (false, false, ForeignWrites::None, runs.clone()),
        (true, true, ForeignWrites::None, waits.clone()),
        (false, true, ForeignWrites::Only, waits.clone()),
        (false, false, ForeignWrites::Own, waits.clone()),
        (false, true, ForeignWrites::Own, runs.clone()),
        (false, false, ForeignWrites::Earlier, waits),
        (false, true, ForeignWrites::Earlier, runs),
    ] {
        let mut fixture = Fixture::create_with_write();
        let copies = GuestCopies { may_exist: is_migrating, may_have_left: true };
        fixture.table.set_migration_state(copies, trusts_own_writes);
        fixture.start_ownership(foreign_writes);
        fixture.submit_attempt(2, Some(FirstAttempt::Unconfirmed));
        fixture.submit_attempt(3, Some(FirstAttempt::Inherited));
        assert_eq!(fixture.take_outcomes(), expected);
    }
}

#[test]
fn foreign_write_fails_no_inherited_write_of_a_connection_that_follows_an_own_write() {
    let mut fixture = Fixture::create_with_write();
    fixture.start_ownership(ForeignWrites::Until(Epoch(2)));
    fixture.submit_write(2, None);
    fixture.submit_attempt(3, Some(FirstAttempt::Inherited));
    let failures = vec![(1, IoError::Superseded), (3, IoError::Superseded)];
    assert_eq!(fixture.take_outcomes(), (vec![2], failures));

    fixture.table.add_connection(ConnectionId(0), fixture.connection.clone(), &mut fixture.sink);
    fixture.submit_attempt(4, Some(FirstAttempt::Inherited));
    assert_eq!(fixture.take_outcomes(), (vec![4], vec![]));
}

#[test]
fn recalled_write_times_out_only_after_the_last_notice_of_a_node() {
    let mut fixture = Fixture::create_with_write();
    fixture.start_ownership(ForeignWrites::Unknown);
    let timeout = Duration::from_secs(30);
    fixture.sink.last_notice_time = timeout;
    assert!(fixture.table.expire_requests(&fixture.sink, timeout, timeout * 3 / 2).is_empty());
    assert_eq!(fixture.table.find_first_waiting_time(), Some(timeout));
    fixture.table.expire_requests(&(), timeout, 2 * timeout);
    assert_eq!(fixture.take_outcomes(), (vec![], vec![(1, IoError::Timeout)]));
}
