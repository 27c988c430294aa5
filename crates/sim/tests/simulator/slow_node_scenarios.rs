//! One node is slow or silent under open-loop load. Times are simulated, and so are exact.

use std::time::Duration;

use mirrorvol_core::message::{OwnerReply, OwnerRequest, Reply, Request};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::BLOCK_SECTORS,
    oracle::{
        Operation,
        OperationKind::{Read, Write},
    },
    simulation::{Corruption, Fault, NodeDelay},
};

use crate::{
    open_loop::{MILLISECOND, compute_p99},
    script::{A, B, BLOCKS, C, D, LONG_RUN_BLOCKS, SECOND, Script},
};

const LATENCY_GOAL: Duration = Duration::from_millis(10);

#[test]
fn latency_recovers_within_a_second_and_the_node_rejoins_once_it_is_fast() {
    for millis in [10, 60, 2000] {
        let delay = millis * MILLISECOND;
        for delay in [NodeDelay::from_disk(delay), NodeDelay::from_link(delay)] {
            let mut script = Script::start(1);
            script.inject_fault(Fault::SetNodeDelay(C, delay));
            script.run_open_loop(&[Write, Read], SECOND);
            let p99 = compute_p99(script.run_open_loop(&[Write, Read], 8 * SECOND));
            assert!(p99 < LATENCY_GOAL, "p99={p99:?} with {delay:?}");
            assert_eq!(script.list_slow_nodes(), [C], "{delay:?}");

            script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::default()));
            script.wait_until_in_sync(&[A, B, C]);
            assert_eq!(script.list_slow_nodes(), [C; 0]);
            script.assert_converged(&[]);
        }
    }
}

#[test]
fn node_that_stalls_periodically_stays_excluded() {
    for (stall_millis, gap_millis) in [(15, 60), (40, 160), (300, 100)] {
        let mut script = Script::start(1);
        let (start, mut latencies) = (script.simulation.get_time(), Vec::new());
        while script.simulation.get_time() < start + 10 * SECOND {
            if script.simulation.get_time() < start + SECOND {
                latencies.clear();
            }
            for (is_paused, millis) in [(true, stall_millis), (false, gap_millis)] {
                script.inject_fault(Fault::SetPaused(Process::Node(C), is_paused));
                latencies.extend(script.run_open_loop(&[Write, Read], millis * MILLISECOND));
            }
        }
        let p99 = compute_p99(latencies);
        assert!(p99 < LATENCY_GOAL, "p99={p99:?} with stall_millis={stall_millis}");
        assert_eq!(script.list_slow_nodes(), [C]);
    }
}

#[test]
fn read_waits_for_an_ejected_follower_that_has_the_only_readable_copy() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.write_block(BLOCKS[1]);
    for node in [A, B] {
        script.inject_fault(Fault::SetReadErrorPercent(node, 100));
    }
    let id = script.submit_operation(script.host, Operation::from_block(Read, BLOCKS[0]));
    script.run_for(100 * MILLISECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    // The oracle checks the content.
    let reply = script.simulation.wait_for_reply(id).unwrap();
    assert!(matches!(reply, Some(Ok(_))), "reply={reply:?}");
}

#[test]
fn ejected_follower_that_never_rejoins_supplies_the_only_readable_copy() {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = script.write_block(BLOCKS[0]);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, C, D]);
    script.run_for(20 * SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.write_block(BLOCKS[1]);
    script.update_record(|record| record.membership.assignments[C].is_retiring = true);
    script.run_for(100 * MILLISECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    for node in [A, B, D] {
        let corruption = Corruption::DataBit;
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block: BLOCKS[0], corruption });
    }
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    assert!(script.are_in_sync(&[A, B, D]));

    script.run_for(SECOND);
    script.cut_power(&[C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the members were not repaired");
}

#[test]
fn reads_alone_reveal_a_slow_node() {
    let delay = 12 * MILLISECOND;
    for delay in [NodeDelay::from_disk(delay), NodeDelay::from_link(delay)] {
        let mut script = Script::start(1);
        script.run_open_loop(&[Write], SECOND);
        script.run_for(3 * SECOND);
        script.inject_fault(Fault::SetNodeDelay(C, delay));
        script.run_open_loop(&[Read], SECOND);
        let p99 = compute_p99(script.run_open_loop(&[Read], 5 * SECOND));
        assert!(p99 < LATENCY_GOAL, "p99={p99:?} with {delay:?}");
        assert_eq!(script.list_slow_nodes(), [C]);
    }
}

#[test]
fn paused_replica_is_ejected_early_and_rejoins_by_replay() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    let longest = script.run_open_loop(&[Write], 100 * MILLISECOND).into_iter().max();
    assert!(longest.unwrap() < 40 * MILLISECOND, "longest={longest:?}");
    assert!(script.are_in_sync(&[A, B]));
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    script.run_open_loop(&[Write], 50 * MILLISECOND);
    assert!(script.are_in_sync(&[A, B, C]));
    assert_eq!(script.get_count("resync: started"), 0);
    script.assert_converged(&[]);
}

#[test]
fn replica_whose_backlog_is_full_is_resynced_and_delays_no_write() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
    for _ in 0..20 {
        let id = script
            .submit_operation(script.host, Operation { kind: Write, sectors: sectors.clone() });
        assert!(script.wait_for_acknowledgement(id));
    }
    assert!(script.simulation.get_time() < SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    script.assert_converged(&[]);
    assert_eq!(script.get_count("resync: started"), 1);
}

#[test]
fn slow_node_is_a_member_while_writes_need_it() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(30 * MILLISECOND)));
    script.run_open_loop(&[Write], SECOND);
    assert!(script.are_in_sync(&[A, B]));
    script.cut_power(&[A]);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[B, C]);

    let mut script = Script::start_with(1, 3, 3);
    let head = script.get_record().get_head_id();
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(30 * MILLISECOND)));
    script.run_open_loop(&[Write], 2 * SECOND);
    assert_eq!((script.list_slow_nodes(), script.get_record().get_head_id()), (vec![C], head));
}

#[test]
fn slow_node_stays_a_member_while_etcd_is_unreachable() {
    let mut script = Script::start(1);
    script.run_for(SECOND);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(30 * MILLISECOND)));
    script.run_open_loop(&[Write], 2 * SECOND);
    script.write_block(BLOCKS[0]);
}

#[test]
fn slow_fleet_and_slow_gateway_eject_nobody() {
    let mut script = Script::start(1);
    let head = script.get_record().get_head_id();
    for _ in 0..20 {
        script.submit_write(BLOCKS[0]);
        for is_paused in [true, false] {
            script.inject_fault(Fault::SetPaused(Process::Host(script.host), is_paused));
            script.run_for(80 * MILLISECOND);
        }
    }
    for (node, millis) in [(A, 40), (B, 50), (C, 60)] {
        script.inject_fault(Fault::SetNodeDelay(node, NodeDelay::from_link(millis * MILLISECOND)));
    }
    script.run_open_loop(&[Write, Read], 5 * SECOND);
    assert_eq!((script.list_slow_nodes(), script.get_record().get_head_id()), (vec![], head));
}

#[test]
fn rejoin_exchanges_only_the_generations_that_the_replica_missed() {
    let mut script = Script::start(1);
    for _ in 0..4 {
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
    }
    // A message with more would never be delivered.
    script.hold_messages(|_, message| match message {
        Message::Reply(Reply::Owner { body: OwnerReply::Opened { summary, .. }, .. }) => {
            summary.lineage.iter().count() > 1
        }
        Message::Request(Request::Owner {
            body: OwnerRequest::FinishResync { lineage, .. },
            ..
        }) => lineage.iter().count() > 2,
        _ => false,
    });
    script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND);
    assert_eq!(script.get_summary(C).lineage, script.get_summary(A).lineage);
    assert_eq!(script.get_summary(C).lineage.iter().count(), 7);
}

/// Each disk operation takes 8 ms, so a reply that follows a commit is late beside a plain read.
#[test]
fn slow_node_rejoins_although_the_probed_block_is_corrupt() {
    let mut script = Script::start(1);
    let stamp = script.write_block(LONG_RUN_BLOCKS - 1);
    script.run_for(20 * SECOND);
    let usual_delay = NodeDelay::from_disk(8 * MILLISECOND);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::SetNodeDelay(node, usual_delay)));
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_disk(60 * MILLISECOND)));
    while script.list_slow_nodes() != [C] {
        script.write_block(BLOCKS[1]);
        assert!(script.simulation.get_time() < 40 * SECOND, "C does not become slow");
    }
    let (block, corruption) = (LONG_RUN_BLOCKS - 1, Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block, corruption });
    assert_eq!(script.read_block(block), Some(stamp));

    script.inject_fault(Fault::SetNodeDelay(C, usual_delay));
    script.wait_until_in_sync(&[A, B, C]);
}
