//! A write of up to 256 KiB is one log record, and no write is answered before one that it overlaps.

use std::ops::Range;

use mirrorvol_core::{
    block::MAX_ATOMIC_WRITE_BYTES,
    coordinator::{IoReply, RequestId},
    format::{ActiveFormat, Format},
    message::OwnerRequest,
};
use mirrorvol_sim::{
    content::{BLOCK_SECTORS, SECTOR_BYTES, Stamp},
    oracle::{Operation, OperationKind, OwnerKnowledge},
    violation::Check,
};

use crate::script::{
    A, B, BLOCKS, C, LONG_RUN_BLOCKS, SECOND, Script, expect_no_violation, get_owner_request,
};

const ATOMIC_SECTORS: u64 = MAX_ATOMIC_WRITE_BYTES / SECTOR_BYTES;
const LONG_RUN_SECTORS: Range<u64> = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;

impl Script {
    /// The simulator paces all writes from a request with an odd tag until the next request.
    fn submit_with_pacing(&mut self, operation: Operation, is_paced: bool) -> RequestId {
        while self.write_block(BLOCKS[1]).0.is_multiple_of(2) != is_paced {}
        self.submit_operation(self.host, operation)
    }

    /// Follows a paced request. The owner does not run between the read with the even tag and `operation`.
    pub fn continue_with_pacing(&mut self, operation: Operation) -> RequestId {
        let read = Operation::from_block(OperationKind::Read, BLOCKS[3]);
        self.simulation.cluster.submit_operation(self.host, 0, read);
        self.submit_operation(self.host, operation)
    }

    /// Lets the nodes receive only `record_count` further writes.
    fn limit_records(&mut self, record_count: u64) {
        let limit = self.get_summary(A).sequence + record_count;
        self.hold_writes([A, B, C].map(|node| (node, limit)));
    }

    fn read_sectors(&mut self, sectors: Range<u64>) -> Vec<Stamp> {
        let operation = Operation { kind: OperationKind::Read, sectors: sectors.clone() };
        let id = self.submit_operation(self.host, operation);
        let reply = expect_no_violation(self.simulation.wait_for_reply(id));
        let Some(Ok(IoReply::Data(parts))) = reply else { panic!("reply={reply:?}") };
        let data = parts.concat();
        let contents = sectors.zip(data.chunks(SECTOR_BYTES as usize));
        contents.map(|(sector, content)| Stamp::decode_sector(sector, content)).collect()
    }
}

/// Returns the stamp of the whole long run too.
fn start_with_long_run() -> (Script, Stamp) {
    let mut script = Script::start(1);
    let operation = Operation { kind: OperationKind::Write, sectors: LONG_RUN_SECTORS };
    let id = script.submit_operation(script.host, operation);
    assert!(script.wait_for_acknowledgement(id));
    (script, Stamp::from_request(id))
}

#[test]
fn first_record_of_a_write_changes_all_its_sectors() {
    let zero_kinds =
        [false, true].map(|keep_allocated| OperationKind::WriteZeros { keep_allocated });
    for kind in zero_kinds.into_iter().chain([OperationKind::Write]) {
        for sectors in [0..ATOMIC_SECTORS, 1..1 + ATOMIC_SECTORS, 7..25] {
            for is_paced in [false, true] {
                let (mut script, _) = start_with_long_run();
                let operation = Operation { kind, sectors: sectors.clone() };
                let id = script.submit_with_pacing(operation.clone(), is_paced);
                script.limit_records(1);
                script.run_for(SECOND / 100);
                script.abandon_writer();
                script.attach_writer();
                let mut stamps = script.read_sectors(sectors.clone());
                stamps.dedup();
                let is_data = kind == OperationKind::Write;
                let expected = if is_data { Stamp::from_request(id) } else { Stamp::ZERO };
                assert_eq!(stamps, [expected], "{operation:?}, is_paced={is_paced}");
            }
        }
    }
}

/// The next owner would repeat the unanswered write over the answered one.
#[test]
fn write_passes_a_partly_sequenced_paced_one_only_if_they_do_not_overlap() {
    for (block, should_pass) in [(0, false), (BLOCKS[2], true)] {
        let mut script = Script::start(1);
        let operation = Operation { kind: OperationKind::Write, sectors: LONG_RUN_SECTORS };
        let long_id = script.submit_with_pacing(operation, true);
        script.limit_records(3);
        let short_id =
            script.continue_with_pacing(Operation::from_block(OperationKind::Write, block));
        let answered_id = if should_pass { short_id } else { long_id };
        assert!(script.wait_for_acknowledgement(answered_id), "block={block}");
    }
}

/// The client would repeat the whole command over the answered write.
#[test]
fn write_passes_the_segments_of_a_command_only_if_it_overlaps_none() {
    for (block, should_pass) in [(0, false), (BLOCKS[2], true)] {
        let mut script = Script::start(1);
        let create_segment = |index: u64| {
            let sectors =
                index * ATOMIC_SECTORS..LONG_RUN_SECTORS.end.min((index + 1) * ATOMIC_SECTORS);
            Operation { kind: OperationKind::Write, sectors }
        };
        script.limit_records(3);
        script.submit_operation(script.host, create_segment(0));
        script.submit_operation(script.host, create_segment(1));
        // Its partial block needs a fetch.
        let mut last_segment = create_segment(2);
        last_segment.sectors.end -= 1;
        let last_id = script.submit_operation(script.host, last_segment);
        let short_id = script.submit_write(block);
        let answered_id = if should_pass { short_id } else { last_id };
        assert!(script.wait_for_acknowledgement(answered_id), "block={block}");
    }
}

#[test]
fn write_passes_a_partial_one_that_waits_for_its_block() {
    let mut script = Script::start(1);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Read { .. }))
    });
    script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors: 1..2 });
    let (sequence, id) = (script.get_summary(A).sequence, script.submit_write(BLOCKS[1]));
    script.submit_write(0);
    script.run_for(SECOND / 100);
    assert_eq!(script.get_summary(A).sequence - sequence, 1);
    assert_eq!(script.get_stored_stamp(A, BLOCKS[1]), Stamp::from_request(id));
}

#[test]
fn record_has_65_blocks_only_from_format_7_on() {
    let mut script = Script::start(1);
    let format = ActiveFormat::new(Format(6));
    script.simulation.cluster.coordinator_config.active_format = format.clone();
    script.simulation.cluster.get_oracle_mut(0).set_unaligned_record_support(false);
    script.attach_writer();
    for expected_record_count in [2, 1] {
        let sequence = script.get_summary(A).sequence;
        let operation = Operation { kind: OperationKind::Write, sectors: 1..1 + ATOMIC_SECTORS };
        let id = script.submit_operation(script.host, operation);
        assert!(script.wait_for_acknowledgement(id));
        assert_eq!(script.get_summary(A).sequence - sequence, expected_record_count);
        format.raise(Format(7));
    }
    script.assert_converged(&[]);
}

#[test]
fn oracle_rejects_reads_that_find_a_zero_write_in_one_sector_and_not_in_another() {
    let (script, stamp) = start_with_long_run();
    let (knowledge, epoch) = (OwnerKnowledge::default(), script.get_record().membership.epoch);
    let kind = OperationKind::WriteZeros { keep_allocated: false };
    let mut oracle = script.simulation.cluster.get_oracle(0).clone();
    oracle.start_request(Operation { kind, sectors: 0..2 }, epoch);
    let checks = [(0, vec![0; SECTOR_BYTES as usize].into()), (1, stamp.encode_sectors(1..2))].map(
        |(sector, data)| {
            let read = Operation { kind: OperationKind::Read, sectors: sector..sector + 1 };
            let id = RequestId { client: 0, tag: oracle.start_request(read, epoch).0 };
            oracle.check_reply(&knowledge, id, &Ok(IoReply::Data(vec![data]))).err()
        },
    );
    assert_eq!(checks[1].as_ref().map(|violation| violation.check), Some(Check::TornWrite));
}
