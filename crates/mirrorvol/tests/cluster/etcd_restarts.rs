//! A restart of a majority of etcd's members is an etcd restart, although another member keeps running.

use std::{thread, time::Duration};

use crate::harness::{Disk, TestCluster, Topology, wait_until};

#[test]
fn restart_of_two_members_is_an_etcd_restart_and_that_of_one_is_not() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.stop(&["gateway", "controller", "node"]);
    let client = cluster.connect_etcd();
    let read_terms = || {
        wait_until("every member answers", || {
            let health = Disk::block_on(client.read_etcd_health());
            health.unreachable_members.is_empty().then_some(()).ok_or(health.unreachable_members)
        });
        wait_until("etcd answers", || Disk::block_on(client.check_cluster())).terms
    };
    cluster.move_etcd_leader("etcd-0");
    let term = read_terms().last;
    cluster.kill(&["etcd-0"]);
    cluster.start_processes(&["etcd-0"]);
    let term = wait_until("the election is no etcd restart", || {
        let terms = read_terms();
        (terms.first <= term && term < terms.last).then_some(terms.last).ok_or(terms)
    });

    cluster.pause(&["etcd-2"]);
    cluster.kill(&["etcd-0", "etcd-1"]);
    cluster.start_processes(&["etcd-0", "etcd-1"]);
    wait_until("both restarted members answer", || {
        let members = Disk::block_on(client.read_etcd_health()).unreachable_members;
        (members.len() == 1).then_some(()).ok_or(members)
    });
    wait_until("etcd answers", || Disk::block_on(client.check_cluster()));
    cluster.resume(&["etcd-2"]);
    assert!(read_terms().first > term, "a surviving minority hides the etcd restart");
}

#[test]
fn restart_of_one_member_while_another_is_down_is_an_etcd_restart() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let client = cluster.connect_etcd();
    let read_terms = || wait_until("etcd answers", || Disk::block_on(client.check_cluster())).terms;
    cluster.move_etcd_leader("etcd-0");
    let term = read_terms().last;
    cluster.kill(&["etcd-0", "etcd-1"]);
    cluster.start_processes(&["etcd-0"]);
    let terms = wait_until("etcd has a new term", || {
        let terms = read_terms();
        (terms.last > term).then_some(terms).ok_or(terms)
    });
    assert!(terms.first > term, "one surviving member hides the etcd restart");
}

#[test]
fn loss_of_the_leader_is_no_etcd_restart_although_one_survivor_answers_slowly() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.stop(&["gateway", "controller", "node"]);
    let delays = [("etcd-0", 0), ("etcd-1", 0), ("etcd-2", 200)];
    let client = cluster.connect_endpoints(&delays.map(|(member, delay_millis)| {
        cluster.start_member_proxy(member, move || {
            thread::sleep(Duration::from_millis(delay_millis));
            true
        })
    }));
    cluster.move_etcd_leader("etcd-0");
    wait_until("every member answers", || {
        let members = Disk::block_on(client.read_etcd_health()).unreachable_members;
        members.is_empty().then_some(()).ok_or(members)
    });
    let read_terms = || wait_until("etcd answers", || Disk::block_on(client.check_cluster())).terms;
    let term = read_terms().last;
    cluster.kill(&["etcd-0"]);
    wait_until("the election is no etcd restart", || {
        let terms = read_terms();
        (terms.first <= term && term < terms.last).then_some(()).ok_or(terms)
    });
}
