//! A diverged history is quarantined and reported, and only an operator's choice discards it.

use mirrorvol_api::{ChoicePreview, Verdict, VolumeLineage};

use crate::harness::{
    MIB, ReplicaState, TestCluster, Topology, VolumeState,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
        build_content, get_region,
    },
};

const QUARANTINE_METRIC: &str = "mirrorvol_quarantined_volumes";

/// Runs an unconfirmed choice, which prints its preview and fails.
fn preview_resolution(cluster: &TestCluster, node: &str) -> ChoicePreview {
    let arguments = ["volume", "resolve", VOLUME, "--keep", node, "--json"];
    let output = cluster.build_command(&arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn quarantine_shows_in_status_logs_metrics_and_lineage() {
    let cluster = TestCluster::start_with_single_writer_volume();
    assert_eq!(cluster.read_metric("controller-0", QUARANTINE_METRIC), 0);
    let (content_a, content_c) = cluster.create_divergence();
    assert_eq!(cluster.read_metric("controller-0", QUARANTINE_METRIC), 1);
    assert_contains(&cluster.read_logs(), &format!("the replica on {NODE_A}: diverged"));
    let status = cluster.run(&["volume", "status", VOLUME]);
    assert_contains(&status, &format!("the quarantined one on {NODE_A}, {NODE_B}"));
    for kept_node in [NODE_C, NODE_A] {
        assert_contains(
            &status,
            &format!("`mirrorvol volume resolve {VOLUME} --keep {kept_node}`"),
        );
    }

    let lineage: VolumeLineage = cluster.query_json(&["volume", "lineage", VOLUME]).unwrap();
    for replica in &lineage.replicas {
        let is_promoted = replica.node.as_str() == NODE_C;
        assert_eq!(replica.verdict, if is_promoted { Verdict::Current } else { Verdict::Diverged });
    }
    let graph = cluster.run(&["volume", "lineage", VOLUME]);
    for expected in ["(FORK)", "\n|/\n", "forced after write", "not in the head's ancestry"] {
        assert_contains(&graph, expected);
    }
    assert_same_content(&cluster.export_replica(NODE_A), &content_a);
    assert_same_content(&cluster.export_replica(NODE_C), &content_c);
}

#[test]
fn resolve_keeps_either_side() {
    for kept_node in [NODE_C, NODE_A] {
        let cluster = TestCluster::start_with_single_writer_volume();
        let (content_a, content_c) = cluster.create_divergence();
        cluster.run(&["volume", "resolve", VOLUME, "--keep", kept_node, "--yes"]);
        cluster.assert_volume_content(if kept_node == NODE_A { &content_a } else { &content_c });
        assert_eq!(cluster.read_metric("controller-0", QUARANTINE_METRIC), 0);
        cluster.assert_images_converge(&[VOLUME]);
    }
}

#[test]
fn choice_needs_confirmation_a_detached_volume_and_unchanged_replicas() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let (content_a, _) = cluster.create_divergence();
    cluster.assert_refused(
        &["volume", "force-promote", VOLUME, "--node", NODE_A],
        "--accept-data-loss",
    );
    let get_lost_write_count = |preview: &ChoicePreview| {
        let history = preview.discarded.iter().find(|history| history.node.as_str() == NODE_C);
        history.unwrap().write_count.unwrap()
    };
    let preview = preview_resolution(&cluster, NODE_A);
    assert!(preview.needs_promotion && get_lost_write_count(&preview) > 0, "{preview:#?}");

    let disk = cluster.attach(VOLUME);
    let resolve = ["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"];
    cluster.assert_refused(&resolve, "gateway-0");
    disk.fill_range(0..4096, 9);
    cluster.detach(VOLUME, disk);
    cluster.assert_refused(&[&resolve[..], &["--token", &preview.token]].concat(), "changed");
    let later_preview = preview_resolution(&cluster, NODE_A);
    assert_eq!(get_lost_write_count(&later_preview), get_lost_write_count(&preview) + 1);
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);

    cluster.run(&[&resolve[..], &["--token", &later_preview.token]].concat());
    cluster.assert_volume_content(&content_a);
}

#[test]
fn quarantined_replica_that_is_down_is_discarded_when_it_returns() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let (_, content_c) = cluster.create_divergence();
    cluster.kill(&[NODE_B]);
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_C, "--yes"]);
    cluster.wait_for_replica_state(VOLUME, NODE_A, ReplicaState::InSync);
    cluster.start_processes(&[NODE_B]);
    cluster.assert_volume_content(&content_c);
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn quarantined_side_can_be_kept_after_the_promoted_replica_is_lost() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let (content_a, _) = cluster.create_divergence();
    cluster.kill(&[NODE_C]);
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_B, "--yes"]);
    cluster.assert_volume_content(&content_a);
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn promotion_of_a_replica_that_missed_no_write_quarantines_nothing() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.crash_cluster();
    drop(disk);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.forget_clients(VOLUME);
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
    cluster.wait_for_state(VOLUME, VolumeState::ReadOnly);
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn promoted_replica_gets_a_new_partner_and_the_old_side_survives_until_resolve() {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let replicas = cluster.get_status(VOLUME).replicas;
    let [node_a, node_b, node_c] = [0, 1, 2].map(|index| replicas[index].node.as_str());
    cluster.fill_regions(&[(0, 1)]);
    cluster.stop(&[node_c]);
    cluster.fill_regions(&[(1, 2)]);
    cluster.stop(&[node_a, node_b]);
    cluster.start_processes(&[node_c]);
    cluster.assert_unavailable();
    cluster.run(&["volume", "force-promote", VOLUME, "--node", node_c, "--accept-data-loss"]);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(2 * MIB..3 * MIB, 3);
    cluster.detach(VOLUME, disk);
    cluster.start_processes(&[node_a, node_b]);
    cluster.wait_for_quarantine(&[node_a, node_b]);

    cluster.run(&["volume", "resolve", VOLUME, "--keep", node_b, "--yes"]);
    cluster.assert_volume_content(&build_content(&[(0, 1), (1, 2)]));
    cluster.wait_for_status(VOLUME, "has three replicas", |status| status.replicas.len() == 3);
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn resolve_succeeds_while_the_returning_side_is_being_quarantined() {
    let cluster = TestCluster::start_with_single_writer_volume();
    cluster.fill_regions(&[(0, 1)]);
    for round in 0..4 {
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.stop(&[NODE_C]);
        cluster.fill_regions(&[(1, 10 + round)]);
        cluster.stop(&[NODE_A, NODE_B]);
        cluster.start_processes(&[NODE_C]);
        cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
        cluster.fill_regions(&[(2, 3)]);
        cluster.start_processes(&[NODE_A, NODE_B]);
        cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
        cluster.assert_volume_content(&build_content(&[(0, 1), (1, 10 + round)]));
    }
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn status_offers_both_histories_after_a_restart_of_the_promoted_node() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.fill_regions(&[(0, 1)]);
    cluster.stop(&[NODE_C]);
    cluster.fill_regions(&[(1, 2)]);
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);

    cluster.stop(&[NODE_C]);
    cluster.start_processes(&[NODE_C]);
    let status = cluster.wait_for_status(VOLUME, "has proven the restarted replica", |status| {
        let mut reasons = status.replicas.iter().filter_map(|replica| replica.reason.as_ref());
        reasons.any(|reason| reason.contains("it is current"))
    });
    let options = status.options.join("\n");
    assert!(!options.contains("without a copy") && !options.contains("reconnect"), "{options}");
    for node in [NODE_C, NODE_A] {
        assert_contains(&options, &format!("`mirrorvol volume resolve {VOLUME} --keep {node}`"));
        assert_contains(&options, &format!("`mirrorvol replica export {VOLUME} --node {node}"));
    }
    assert_same_content(&cluster.export_replica(NODE_C), &build_content(&[(0, 1)]));
}
