//! How many events a corrupt replica causes. Each is a line in the log, and most are writes to etcd.

use mirrorvol_core::coordinator::Event;
use mirrorvol_sim::{
    cluster::Notification,
    content::BLOCK_SECTORS,
    oracle::{Operation, OperationKind},
    simulation::Corruption,
};

use crate::script::{A, B, C, LONG_RUN_BLOCKS, Script};

fn count_scrub_events(corrupt_block_count: u64) -> usize {
    let mut script = Script::start(1);
    let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
    let id =
        script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
    assert!(script.wait_for_acknowledgement(id));
    let copies = Vec::from_iter((0..corrupt_block_count).map(|block| (C, block)));
    script.corrupt_copies(&copies, Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.simulation.take_notifications();
    script.scrub_volume();
    assert_eq!(script.get_record().status.last_scrub.repaired_block_count, corrupt_block_count);
    let notifications = script.simulation.take_notifications();
    let events = Vec::from_iter(notifications.iter().filter_map(|(_, it)| match it {
        Notification::Reported(event) => Some(event),
        _ => None,
    }));
    let reported_counts = events.iter().map(|event| match event {
        Event::BlockRepaired { blocks } => blocks.get_count(),
        _ => 0,
    });
    assert_eq!(reported_counts.sum::<u64>(), corrupt_block_count);
    events.len()
}

#[test]
fn event_count_does_not_grow_with_the_corrupt_blocks_of_one_replica() {
    let [few_count, many_count] = [4, LONG_RUN_BLOCKS].map(count_scrub_events);
    assert!(many_count <= 2 * few_count, "each corrupt block is an event: {many_count} events");
}
