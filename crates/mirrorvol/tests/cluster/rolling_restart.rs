//! The procedure under "Rolling restart" in `docs/upgrades.md`.

use std::{sync::Arc, thread, time::Duration};

use crate::harness::{MIB, TestCluster, Topology};

/// A stop must not lose disk completions. It also shows that a node accepts the former `shard_count`.
#[test]
fn node_stops_cleanly_while_it_is_busy() {
    let topology = Topology { gateways: 3, ..Topology::default() };
    let cluster = TestCluster::start_with_settings(topology, &["node.shard_count=3"]);
    cluster.create_volumes(&["vm-0", "vm-1", "vm-2"], 4 * MIB).unwrap();
    thread::scope(|scope| {
        let restarts = Arc::new(scope.spawn(|| {
            for _ in 0..20 {
                cluster.stop(&["node-0-0"]);
                cluster.start_processes(&["node-0-0"]);
                thread::sleep(Duration::from_millis(300));
            }
        }));
        for index in 0..3 {
            let disk =
                cluster.try_attach(&format!("gateway-{index}"), &format!("vm-{index}")).unwrap();
            let restarts = restarts.clone();
            scope.spawn(move || {
                while !restarts.is_finished() {
                    disk.write_blocks(0..16);
                    disk.verify_writes();
                }
            });
        }
    });
}

#[test]
fn rolling_restart_under_load_causes_no_io_error() {
    const VOLUMES: [&str; 4] = ["vm-0", "vm-1", "vm-2", "vm-3"];
    let topology = Topology { nodes_per_rack: 2, etcd_members: 3, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &["--controllers=3"]);
    cluster.create_volumes(&VOLUMES, 32 * MIB).unwrap();
    let load = cluster.start_load(&VOLUMES);
    for index in 0..3 {
        let processes = ["rack", "etcd", "controller"].map(|prefix| format!("{prefix}-{index}"));
        let processes @ [rack, ..] = processes.each_ref().map(String::as_str);
        cluster.run(&["node", "maintenance", "start", rack, "--wait"]);
        cluster.stop(&processes);
        // Writes need two replicas, so this also proves that the previous rack had rejoined.
        load.wait_for_progress();
        cluster.start_processes(&processes);
        cluster.run(&["node", "maintenance", "end", rack]);
    }
    cluster.stop(&["gateway"]);
    cluster.start_processes(&["gateway"]);
    load.wait_for_progress();
    load.finish();
    cluster.assert_images_converge(&VOLUMES);
}
