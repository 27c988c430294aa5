//! The end of a migration permit keeps a writer only with evidence, or if the operator names it.

use crate::{
    attachments_rebuild::{format_tcp_uri, start_tcp_cluster},
    attachments_revocation::{
        PERMIT_MIGRATION, REVOKE_MIGRATION, can_open_writable, start_writer, wait_for_release,
    },
    harness::{Guest, TestCluster, scenario::VOLUME},
};

const AMBIGUOUS: &str = "cannot show which guest continues";

#[track_caller]
pub fn assert_ambiguous(cluster: &TestCluster) {
    cluster.assert_refused(&REVOKE_MIGRATION, AMBIGUOUS);
}

/// Checks that `--revoke` needs `--keep`, and keeps the attachment whose description contains `client`.
#[track_caller]
pub fn revoke_keeping(cluster: &TestCluster, client: &str) {
    assert_ambiguous(cluster);
    let status = cluster.get_status(VOLUME);
    let mut entries = status.attachments.iter().chain(&status.fenced_clients);
    let id = &entries.find(|entry| entry.client.contains(client)).unwrap().id;
    cluster.run(&[&REVOKE_MIGRATION[..], &["--keep", id]].concat());
}

fn wait_for_attachment_count(cluster: &TestCluster, expected: usize) {
    let description = format!("has {expected} attachments");
    cluster.wait_for_status(VOLUME, &description, |it| it.attachments.len() == expected);
}

/// Returns the TCP guests `source` and `destination`, which have written 1 and then 2.
fn start_migration() -> (TestCluster, Guest, Guest) {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = start_writer(&cluster, "gateway-1", "vm/destination", 2);
    wait_for_attachment_count(&cluster, 2);
    (cluster, source, destination)
}

#[test]
fn source_cannot_move_to_the_gateway_of_a_suspended_destination() {
    let (cluster, source, destination) = start_migration();
    drop((source, destination));
    wait_for_release(&cluster);
    let is_writable = can_open_writable(&cluster, "gateway-1", "vm/source");
    assert!(!is_writable, "the source has displaced the destination");
    revoke_keeping(&cluster, "destination");
    Guest::assert_refused(&format_tcp_uri(&cluster, "gateway-1", "vm/source"), "is fenced");
    start_writer(&cluster, "gateway-1", "vm/destination", 3);
}

#[test]
fn source_that_moved_after_the_destinations_exit_outlasts_no_command() {
    let (cluster, source, destination) = start_migration();
    destination.disconnect();
    drop(source);
    wait_for_release(&cluster);
    let source = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/source"));
    source.verify_block(2);
    assert_ambiguous(&cluster);
    cluster.assert_refused(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"], AMBIGUOUS);
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.run(&REVOKE_MIGRATION);
    assert!(!can_open_writable(&cluster, "gateway-0", "vm/source"), "the source has no fence");
}

#[test]
fn resumed_source_is_not_fenced_beside_a_killed_destination() {
    for is_gateway_killed in [false, true] {
        let (cluster, source, destination) = start_migration();
        if is_gateway_killed {
            cluster.kill(&["gateway-1"]);
        }
        drop(destination);
        source.verify_block(2);
        revoke_keeping(&cluster, "source");
        source.write_block(3);
    }
}

#[test]
fn destination_without_writes_outlasts_a_restarted_source_only_with_keep() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&cluster.get_uri("gateway-1", VOLUME));
    source.disconnect();
    destination.verify_block(1);
    wait_for_attachment_count(&cluster, 1);
    start_writer(&cluster, "gateway-0", "vm/restarted", 2).disconnect();
    destination.verify_block(2);
    wait_for_attachment_count(&cluster, 1);
    revoke_keeping(&cluster, &destination.describe_client());
    destination.write_block(3);
}

#[test]
fn idle_source_outlasts_a_destination_that_exited_without_writes() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&cluster.get_uri("gateway-1", VOLUME));
    destination.verify_block(1);
    wait_for_attachment_count(&cluster, 2);
    destination.disconnect();
    wait_for_attachment_count(&cluster, 1);
    cluster.run(&REVOKE_MIGRATION);
    source.write_block(2);
}

#[test]
fn shared_writer_that_resumed_and_wrote_last_outlasts_the_permit() {
    let (cluster, source, destination) = start_migration();
    cluster.run(&["volume", "share", VOLUME]);
    let second = start_writer(&cluster, "gateway-0", "vm/second", 3);
    destination.write_block(4);
    destination.disconnect();
    drop(second);
    wait_for_attachment_count(&cluster, 1);
    source.write_block(5);
    let second = start_writer(&cluster, "gateway-0", "vm/second", 6);
    cluster.run(&REVOKE_MIGRATION);
    assert_eq!(cluster.get_status(VOLUME).fenced_clients, [], "the last writer is fenced");
    second.write_block(7);
}

#[test]
fn refused_revocation_advises_ending_the_read_job_that_displaced_the_guest() {
    let (cluster, source, destination) = start_migration();
    destination.disconnect();
    wait_for_attachment_count(&cluster, 1);
    source.write_block(3);
    drop(source);
    wait_for_release(&cluster);
    let job = Guest::start_reader(&format_tcp_uri(&cluster, "gateway-0", "vm/job"));
    job.verify_block(3);
    cluster.assert_refused(&REVOKE_MIGRATION, "end the job and repeat this command");
    job.disconnect();
    wait_for_release(&cluster);
    revoke_keeping(&cluster, "source");
    start_writer(&cluster, "gateway-0", "vm/source", 4);
}

#[test]
fn source_that_a_read_job_displaced_stays_fenced_after_the_permit() {
    let (cluster, source, destination) = start_migration();
    drop(source);
    destination.disconnect();
    wait_for_release(&cluster);
    let job = Guest::start_reader(&format_tcp_uri(&cluster, "gateway-0", "vm/job"));
    job.verify_block(2);
    revoke_keeping(&cluster, "job");
    job.disconnect();
    wait_for_release(&cluster);
    assert!(!can_open_writable(&cluster, "gateway-0", "vm/source"), "the source has no fence");
}

#[test]
fn migration_by_name_needs_no_keep_after_the_destinations_write_and_the_sources_exit() {
    for stop_source in [Guest::disconnect, drop] {
        let (cluster, source, destination) = start_migration();
        stop_source(source);
        wait_for_attachment_count(&cluster, 1);
        destination.write_block(3);
        cluster.run(&REVOKE_MIGRATION);
        destination.write_block(4);
    }
}

/// The gateway cannot distinguish the idle guest from one whose first write is lost in the network.
#[test]
fn guest_without_writes_is_not_kept_after_its_rival_wrote_and_exited() {
    let cluster = start_tcp_cluster();
    let _source = Guest::start(&format_tcp_uri(&cluster, "gateway-0", "vm/source"));
    cluster.run(&PERMIT_MIGRATION);
    start_writer(&cluster, "gateway-1", "vm/destination", 2).disconnect();
    wait_for_attachment_count(&cluster, 1);
    assert_ambiguous(&cluster);
    cluster.assert_refused(&["volume", "takeover", VOLUME, "--gateway", "gateway-0"], AMBIGUOUS);
}

/// The gateway cannot distinguish the idle source from one whose host has lost power.
#[test]
fn idle_destination_is_not_fenced_in_favor_of_the_last_writer() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    source.write_block(2);
    revoke_keeping(&cluster, "destination");
    destination.verify_block(2);
    destination.write_block(3);
}

#[test]
fn suspended_source_resumes_after_a_read_job_under_the_permit() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let _destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    wait_for_attachment_count(&cluster, 2);
    drop(source);
    wait_for_attachment_count(&cluster, 1);
    let job = Guest::start_reader(&format_tcp_uri(&cluster, "gateway-0", "vm/job"));
    job.verify_block(1);
    assert_ambiguous(&cluster);
    job.disconnect();
    wait_for_attachment_count(&cluster, 1);
    assert!(can_open_writable(&cluster, "gateway-0", "vm/source"), "the source stays fenced");
}
