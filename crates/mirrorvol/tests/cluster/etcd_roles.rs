//! Measures what etcd's own roles would enforce and cost (journal/etcd-roles.md).

use std::{fs, time::Instant};

use mirrorvol_core::record::VolumeRecord;
use mirrorvol_metadata::{Client, Error};
use mirrorvol_wire::Credentials;

use crate::harness::{
    Disk, TestCluster,
    scenario::{NODE_A, VOLUME},
};

const READ_COUNT: u32 = 4000;
const USER_COUNT: usize = 900;

fn read_cpu_millis(cluster: &TestCluster) -> f64 {
    let pid = cluster.get_process("etcd-0").read_pid().unwrap().as_raw_nonzero();
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    text.split(' ').skip(13).take(2).map(|ticks| 10.0 * ticks.parse::<f64>().unwrap()).sum()
}

#[test]
fn node_role_is_unenforced_or_unusable() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.stop(&["gateway", "controller", "node"]);
    let run = |command: &str| cluster.run_etcdctl("etcd-0", &Vec::from_iter(command.split(' ')));
    for command in [
        "user add root --no-password",
        "role add root",
        "user grant-role root root",
        "user add admin --no-password",
        "user grant-role admin root",
        "role add node",
        "role grant-permission node read /mirrorvol/ --prefix",
        "role grant-permission node readwrite /mirrorvol/unwritten",
        "role grant-permission node readwrite /mirrorvol/probe",
        "user add node-0-0 --no-password",
        "user grant-role node-0-0 node",
    ] {
        run(command);
    }
    let directory = cluster.get_credentials_dir(&format!("node/{NODE_A}"));
    let endpoints = [format!("https://{}", cluster.read_manifest_field("etcd-0", "address"))];
    let client = Disk::block_on(async {
        Client::new(&endpoints, &Credentials::load(&directory).unwrap()).unwrap()
    });
    let measure_reads = |label: &str| {
        for _ in 0..3 {
            for command in ["auth enable", "auth disable"] {
                run(command);
                let start_millis = read_cpu_millis(&cluster);
                Disk::block_on(async {
                    for _ in 0..READ_COUNT {
                        client.get_revision().await.unwrap();
                    }
                });
                let micros =
                    1000.0 * (read_cpu_millis(&cluster) - start_millis) / f64::from(READ_COUNT);
                println!("{label}, {command}: {micros:.0} us of CPU for each read");
            }
        }
    };
    measure_reads("3 users");

    run("auth enable");
    let change = |record: &mut VolumeRecord| {
        record.min_write_replicas = 1;
        Ok::<(), Error>(())
    };
    let update = Disk::block_on(client.update_record(&VOLUME.parse().unwrap(), change)).map(drop);
    let health = Disk::block_on(client.read_etcd_health());
    println!("update of a volume: {update:?}");
    println!("members without a status: {:?}", health.unreachable_members);
    println!("check_cluster: {:?}", Disk::block_on(client.check_cluster()).map(drop));
    println!("compaction: {:?}", Disk::block_on(client.compact_history(2)));
    assert!(update.is_ok() || !health.unreachable_members.is_empty());

    for first_index in (0..USER_COUNT).step_by(300) {
        let (start, start_millis) = (Instant::now(), read_cpu_millis(&cluster));
        for index in first_index..first_index + 300 {
            run(&format!("user add n{index} --no-password"));
            run(&format!("user grant-role n{index} node"));
        }
        let millis = (read_cpu_millis(&cluster) - start_millis) / 300.0;
        println!("users from {first_index}: {millis:.1} ms of CPU for each, {:?}", start.elapsed());
    }
    measure_reads("903 users");
}
