//! Requests that queue for longer than the I/O timeout, while every replica answers.

use mirrorvol_core::{coordinator::CoordinatorConfig, message::OwnerRequest};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

#[test]
fn write_that_queues_behind_progressing_ones_does_not_time_out() {
    let mut script = Script::start(1);
    let ids = BLOCKS.map(|block| script.submit_write(block));
    let first_sequence = script.get_summary(A).sequence;
    for stored_count in 0..ids.len() as u64 {
        script.hold_messages(move |channel, message| {
            matches!(get_owner_request(channel, message, &[A, B, C]),
                Some(OwnerRequest::Write { write, .. })
                    if write.sequence > first_sequence + stored_count)
        });
        script.run_for(CoordinatorConfig::default().io_timeout * 2 / 3);
    }
    script.release_messages();
    assert_eq!(ids.map(|id| script.wait_for_acknowledgement(id)), [true; 4]);
    assert_eq!(script.count_members(), 3);
}

#[test]
fn later_reads_do_not_keep_a_blocked_write_from_timing_out() {
    let mut script = Script::start(1);
    script.cut_power(&[B, C]);
    script.run_for(SECOND);
    let id = script.submit_write(BLOCKS[0]);
    for _ in 0..CoordinatorConfig::default().io_timeout.as_secs() {
        assert!(script.read_block(BLOCKS[1]).is_some());
        script.run_for(SECOND);
    }
    script.start_nodes(&[B, C]);
    assert!(!script.wait_for_acknowledgement(id));
}
