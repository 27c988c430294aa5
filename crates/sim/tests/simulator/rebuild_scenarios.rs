//! The head that `cluster rebuild` selects when the replica of a promotion is quarantined.

use std::collections::BTreeSet;

use mirrorvol_core::{
    id::VolumeId,
    message::OwnerRequest,
    rebuild::{RebuildInput, RebuildRefusal, rebuild_record},
    record::VolumeRecord,
};
use mirrorvol_sim::{
    cluster::{Channel, Process},
    naming::{NodeIndex, get_node_name},
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

fn derive_record(
    script: &Script,
    lost_nodes: &[NodeIndex],
) -> Result<VolumeRecord, RebuildRefusal> {
    let cluster = &script.simulation.cluster;
    let describe_replica = |node| cluster.get_node(node).unwrap().describe_replica(VolumeId(0));
    rebuild_record(&RebuildInput {
        record: Some(script.get_record()),
        replicas: &[A, B, C].map(|node| describe_replica(node).unwrap()),
        answered_nodes: &[A, B, C].map(get_node_name).into(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &lost_nodes.iter().copied().map(get_node_name).collect(),
        term: cluster.continuity.terms.last,
    })
}

/// Asserts that the rebuild refuses the volume, and keeps the head once `other_nodes` are given up.
fn assert_promotion_is_kept(script: &Script, other_nodes: &[NodeIndex]) {
    let result = derive_record(script, &[]);
    assert!(matches!(result, Err(RebuildRefusal::DivergentBranches(_))), "{result:?}");
    assert_eq!(derive_record(script, other_nodes).unwrap().head, script.get_record().head);
}

#[test]
fn quarantine_from_before_a_promotion_does_not_revert_it() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.wait_until_quarantined(&[A, B]);
    script.release_writer();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Activate(_)))
    });
    script.cut_off_host(script.host + 1, &[Process::Node(C)]);
    script.force_promote(A);
    script.abandon_writer();
    script.run_for(SECOND);
    assert!(script.get_summary(A).is_quarantined && !script.get_summary(C).is_quarantined);
    assert_promotion_is_kept(&script, &[C]);
}

#[test]
fn quarantine_by_the_owner_of_an_erased_record_does_not_revert_a_promotion() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    for _ in 0..2 {
        script.attach_writer();
        script.write_block(BLOCKS[0]);
    }
    let old_host = script.host;
    script.cut_off_host(old_host, &[Process::Metadata, Process::Node(C)]);
    script.hold_messages(move |channel, _| channel == Channel::Watch(old_host));
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    script.cut_off_host(old_host + 1, &[Process::Node(A), Process::Node(B)]);
    script.force_promote(C);
    script.run_for(SECOND);
    script.crash_writer();
    script.reconnect_host(old_host, &[Process::Node(C)]);
    script.wait_until("the quarantine of C", |script| script.get_summary(C).is_quarantined);
    assert_promotion_is_kept(&script, &[A, B]);
}
