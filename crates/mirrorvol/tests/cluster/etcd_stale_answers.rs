//! The faults of released etcd servers: old data in a linearizable read, and a lost watch event.
//!
//! Before 3.4.42, 3.5.28 and 3.6.9, a follower repeats a ReadIndex request with the same id. A delayed
//! heartbeat response for the first request then confirms a later read on a deposed leader. The delays
//! here are timed against etcd's own timers. A round that misses them shows no fault, and still passes.

use std::{
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use mirrorvol_metadata::Error;
use parking_lot::Mutex;
use rustix::process::{Signal, kill_process};

use crate::{
    etcd_usage::TestEntry,
    harness::{
        BLOCK_BYTES, Disk, Guest, MIB, NODES, ReplicaState, TestCluster, Topology,
        etcd::EtcdProcess, links::Links, wait_until,
    },
};

const LEADER: &str = "etcd-0";
const FOLLOWERS: [&str; 2] = ["etcd-1", "etcd-2"];
const ROUND_COUNT: usize = 3;

fn sleep_millis(millis: u64) {
    sleep(Duration::from_millis(millis));
}

/// Three etcd members whose peer connections pass through `links`.
struct DelayedEtcd {
    members: [EtcdProcess; 3],
    links: Arc<Links>,
    cluster: TestCluster,
}

impl DelayedEtcd {
    fn start(gateways: usize) -> Self {
        let topology = Topology { etcd_members: 3, gateways, ..Topology::default() };
        let (cluster, links) = (TestCluster::start(topology), Arc::new(Links::default()));
        let names = [LEADER, FOLLOWERS[0], FOLLOWERS[1]];
        for name in names {
            links.add_process(name, cluster.get_process(name).read_pid().unwrap());
        }
        let members = names.map(|name| {
            let peer_address =
                cluster.read_manifest_field(name, "peer_url").replace("https://", "");
            let new_address = peer_address.replace("127.0.0.1", "127.0.0.2");
            let option = format!("--listen-peer-urls=https://{new_address}");
            let member = cluster.restart_etcd_with_option(name, &option);
            links.add_process(name, member.get_pid());
            links.start_proxy(TcpListener::bind(peer_address).unwrap(), name, new_address);
            cluster.run_etcdctl(name, &["endpoint", "health"]);
            member
        });
        Self { members, links, cluster }
    }

    fn get_endpoint(&self, member: &str) -> String {
        format!("https://{}", self.cluster.read_manifest_field(member, "address"))
    }

    /// Pauses `LEADER` while it and the first follower each have a pending ReadIndex request. Runs
    /// `advance_state` after the election, and then `start_reads`, whose reads wait at `LEADER`.
    /// Resumes `LEADER`, and delivers the delayed messages in the order that confirms those reads.
    fn depose_leader(&self, advance_state: impl FnOnce(), start_reads: impl FnOnce()) {
        let ([first, second], links) = (FOLLOWERS, &self.links);
        let leader_pid = self.members[0].get_pid();
        links.set_cutoff(second, LEADER, Some(Instant::now()));
        links.set_cutoff(LEADER, first, Some(Instant::now()));
        thread::scope(|scope| {
            for member in [first, LEADER] {
                scope.spawn(move || self.cluster.try_etcdctl(member, &["get", "absent-key"]));
            }
            sleep_millis(200);
            kill_process(leader_pid, Signal::STOP).unwrap();
            let pause_time = Instant::now();
            links.set_cutoff(first, LEADER, Some(pause_time));
            links.set_cutoff(LEADER, first, None);
            sleep_millis(1100);
            advance_state();
            start_reads();
            sleep_millis(600);
            kill_process(leader_pid, Signal::CONT).unwrap();
            // The first follower's heartbeat responses, its repeated request, and the second one's
            // responses. The messages of the election follow all of those.
            for (follower, offset_millis) in [(first, 150), (first, 495), (second, 150)] {
                sleep_millis(50);
                let cutoff_time = pause_time + Duration::from_millis(offset_millis);
                links.set_cutoff(follower, LEADER, Some(cutoff_time));
            }
            sleep_millis(100);
            FOLLOWERS.into_iter().for_each(|follower| links.set_cutoff(follower, LEADER, None));
        });
    }

    /// Returns once `LEADER` is the leader, and its peer connections have been dialed again.
    fn restore_leader(&self) {
        self.links.release_all();
        self.cluster.move_etcd_leader(LEADER);
        FOLLOWERS
            .into_iter()
            .for_each(|it| _ = self.cluster.run_etcdctl(it, &["endpoint", "health"]));
    }
}

/// `gateway-0` reaches only `LEADER` and one node, and no other owner reaches that node.
#[test]
fn former_owner_returns_no_overwritten_data_although_etcd_serves_stale_reads() {
    let etcd = DelayedEtcd::start(2);
    let DelayedEtcd { cluster, links, .. } = &etcd;
    for node in NODES {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        links.start_proxy(listener, node, cluster.read_manifest_field(node, "address"));
        cluster.advertise_node_address(node, &proxy_address);
        cluster.redirect_etcd_endpoint(node, &etcd.get_endpoint(FOLLOWERS[1]));
    }
    // An owner that has connected to a node keeps its former address, so the owners restart last.
    let owners =
        [("gateway-0", LEADER), ("gateway-1", FOLLOWERS[1]), ("controller-0", FOLLOWERS[1])];
    for (owner, member) in owners {
        cluster.redirect_etcd_endpoint(owner, &etcd.get_endpoint(member));
        links.add_process(owner, cluster.get_process(owner).read_pid().unwrap());
    }
    for round in 0..ROUND_COUNT {
        etcd.restore_leader();
        let volume = format!("vm-{round}");
        cluster.create_volume(&volume, MIB);
        let uri = cluster.get_uri("gateway-0", &volume);
        let former_guest = wait_until("the guest starts", || Guest::try_start(&uri, |it| it));
        former_guest.write_block(1);
        for (owner, _) in owners {
            let nodes = if owner == "gateway-0" { &NODES[1..] } else { &NODES[..1] };
            for node in nodes {
                links.set_cutoff(owner, node, Some(Instant::now()));
                links.set_cutoff(node, owner, Some(Instant::now()));
            }
        }
        cluster.wait_for_status(&volume, "has one reachable replica", |status| {
            former_guest.verify_block(1);
            status.replicas.iter().filter(|it| it.state == ReplicaState::Offline).count() == 2
        });

        let overwrite_block = || {
            let mut takeover =
                cluster.build_command(&["volume", "takeover", &volume, "--gateway=gateway-1"]);
            thread::spawn(move || takeover.output());
            let disk = wait_until("the takeover", || cluster.try_attach("gateway-1", &volume));
            disk.fill_range(0..BLOCK_BYTES, 2);
        };
        etcd.depose_leader(overwrite_block, || former_guest.start_read(1));
        etcd.restore_leader();
        assert_ne!(former_guest.poll_request(), Some(true), "round {round} read overwritten data");
    }
}

#[test]
fn stale_read_hides_no_write_and_is_not_taken_for_a_restore() {
    let etcd = DelayedEtcd::start(1);
    let cluster = &etcd.cluster;
    let [reader, lister, writer] = [LEADER, LEADER, FOLLOWERS[1]]
        .map(|member| cluster.connect_endpoints(&[etcd.get_endpoint(member)]));
    for round in 0..ROUND_COUNT {
        etcd.restore_leader();
        // This client sees the write at a follower, loses that member, and fails over to `LEADER`.
        let is_reachable = Arc::new(AtomicBool::new(true));
        let follower_endpoint = cluster.start_member_proxy(FOLLOWERS[1], {
            let is_reachable = is_reachable.clone();
            move || is_reachable.load(SeqCst)
        });
        let observer = cluster.connect_endpoints(&[etcd.get_endpoint(LEADER), follower_endpoint]);
        for client in [&reader, &lister, &writer, &observer] {
            wait_until("the client is connected", || Disk::block_on(client.check_cluster()));
        }
        let entry = TestEntry { name: format!("entry-{round}").parse().unwrap() };
        thread::scope(|scope| {
            let mut reads = None;
            let write_entry = || {
                wait_until("the write succeeds", || Disk::block_on(writer.create_entry(&entry)));
                wait_until("the write is observed", || Disk::block_on(observer.get_revision()));
                is_reachable.store(false, SeqCst);
            };
            let start_reads = || {
                scope.spawn(|| Disk::block_on(observer.get_revision()));
                reads = Some((
                    scope.spawn(|| Disk::block_on(reader.get_entry::<TestEntry>(&entry.name))),
                    scope.spawn(|| Disk::block_on(lister.list_names::<TestEntry>())),
                ));
            };
            etcd.depose_leader(write_entry, start_reads);
            let (read, listing) = reads.unwrap();
            wait_until("the observer checks the cluster", || {
                match Disk::block_on(observer.check_cluster()) {
                    Err(error @ Error::Unavailable(_)) => Err(error),
                    result => Ok(result),
                }
            })
            .expect("the cluster is trusted");
            let is_read_stale = read.join().unwrap().is_ok_and(|stored| stored.is_none());
            let is_listing_stale =
                listing.join().unwrap().is_ok_and(|it| !it.contains(&entry.name));
            assert_eq!((is_read_stale, is_listing_stale), (false, false), "round {round}");
        });
    }
    cluster.create_volume("vm", MIB);
}

/// Before 3.4.36 and 3.5.18, a watch that starts at the compacted revision loses its deletion.
#[test]
fn watch_recovers_from_a_deletion_that_a_compaction_has_dropped() {
    let cluster = TestCluster::start(Topology::default());
    // Any other write would come between the watch's read and the deletion.
    cluster.stop(&["gateway", "controller", "node"]);
    let reply_gate = Arc::new(Mutex::new(()));
    let (reply_sender, replies) = mpsc::channel();
    let endpoint = cluster.start_etcd_proxy({
        let reply_gate = reply_gate.clone();
        move || {
            reply_sender.send(()).ok();
            drop(reply_gate.lock());
            true
        }
    });
    let (client, watcher) = (cluster.connect_etcd(), cluster.connect_endpoints(&[endpoint]));
    let entry = TestEntry { name: "entry".parse().unwrap() };
    let mut watch = wait_until("the watch's read precedes the deletion", || {
        Disk::block_on(watcher.create_entry(&entry)).unwrap();
        let closed_gate = reply_gate.lock();
        while replies.try_recv().is_ok() {}
        let mut watch = Disk::block_on(async { watcher.watch_entry::<TestEntry>(&entry.name) });
        replies.recv().unwrap();
        cluster.run_etcdctl("etcd-0", &["del", "/mirrorvol/entries/test-entries/entry"]);
        let revision = Disk::block_on(client.get_revision()).unwrap().to_string();
        cluster.run_etcdctl("etcd-0", &["compact", "--physical", &revision]);
        drop(closed_gate);
        Disk::block_on(watch.recv()).unwrap().map(|_| watch).ok_or("the read was repeated")
    });
    assert_eq!(Disk::block_on(watch.recv()), Some(None));
}

#[test]
fn status_works_after_a_write_outside_the_prefix() {
    let cluster = TestCluster::start(Topology::default());
    // Any write of these would bring the controller's view up to date.
    cluster.stop(&["gateway", "node"]);
    for key in ["/filler", "other"] {
        cluster.run_etcdctl("etcd-0", &["put", key, "value"]);
        cluster.run(&["cluster", "status"]);
    }
}

#[test]
fn status_warns_only_of_an_etcd_release_with_stale_reads() {
    let cluster = TestCluster::start(Topology::default());
    let status = cluster.run_etcdctl("etcd-0", &["endpoint", "status", "--write-out=json"]);
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let version = status[0]["Status"]["version"].as_str().unwrap();
    let release = Vec::from_iter(version.split('.').map(|number| number.parse::<u32>().unwrap()));
    let is_affected = matches!(release[..], [3, 4, ..42] | [3, 5, ..28] | [3, 6, ..9]);
    let expected = format!("etcd {version} can answer reads with old data");
    cluster.wait_for_cluster("warns of exactly the affected releases", |status| {
        status.warnings.iter().any(|warning| warning.contains(&expected)) == is_affected
    });
}
