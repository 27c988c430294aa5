//! Burst credits, and the reports of throttled time.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use mirrorvol_api::VolumeLoad;
use mirrorvol_nbd::protocol::{CMD_FLAG_NO_HOLE, CMD_WRITE, CMD_WRITE_ZEROES, SimpleReplyHeader};
use zerocopy::IntoBytes;

use crate::{
    harness::{Disk, MIB, TestCluster, Topology, scenario::assert_contains, wait_until},
    raw_nbd::RawClient,
};

#[test]
fn burst_exceeds_the_sustained_limit_and_throttled_time_is_reported() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"]);
    cluster.run(&["volume", "create", "vm", "--size=16M", "--iops=1"]);
    let set_limits = |options: &'static str| {
        Vec::from_iter("volume limits vm".split(' ').chain(options.split(' ')))
    };
    cluster.assert_refused(&set_limits("--burst-iops=9000"), "cluster upgrade finalize");
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    let output = cluster.run(&set_limits("--burst-iops=9000 --burst-duration=90s"));
    assert_contains(&output, "1 IOPS, bursts of 9000 IOPS for 1m 30s");
    for (options, expected) in [
        ("--iops=9000", "above the sustained limit"),
        ("--iops=unlimited --burst-iops=5", "above the sustained limit"),
        ("--burst-iops=5 --burst-duration=0s", "between 1 s and 1 day"),
        ("--burst-iops=5 --burst-duration=1500ms", "whole seconds"),
        ("--burst-duration=1s", "--burst-iops"),
    ] {
        cluster.assert_refused(&set_limits(options), expected);
    }
    assert_contains(&cluster.run(&set_limits("--bandwidth=1G")), "bursts of 9000 IOPS");

    // Without credits these would take longer than the test's timeout.
    let disk = cluster.attach("vm");
    (0..200).for_each(|index| disk.write_blocks([index]));

    assert_contains(&cluster.run(&set_limits("--iops=20 --burst-iops=none")), "20 IOPS, 1");
    let _writes = Vec::from_iter((0..2000).map(|_| disk.spawn_write(MIB..MIB + 4096)));
    wait_until("the volume is throttled most of the time", || {
        let loads: Vec<VolumeLoad> =
            cluster.query_json(&["volume", "top", "--sort=throttled"]).unwrap();
        loads.first().filter(|load| load.throttled_percent > Some(50)).map(drop).ok_or(loads)
    });
    assert_contains(&cluster.run(&["volume", "top"]), "THROTTLED");
    cluster.wait_for_metric(
        "gateway-0",
        "mirrorvol_volume_throttled_seconds_total{volume=\"vm\"}",
        1,
    );

    cluster.run(&set_limits("--burst-iops=100"));
    cluster.run(&set_limits("--iops=unlimited"));
    assert_eq!(cluster.get_status("vm").limits.burst, None);
}

/// A slow machine only lowers the rate that this test bounds from above.
#[test]
fn successive_clients_of_a_plain_name_share_the_burst_credits() {
    const CREDIT_COUNT: u64 = 1000;
    let cluster = TestCluster::start(Topology::default());
    let limits = ["--iops=1", "--burst-iops=1000", "--burst-duration=1s"];
    cluster.run(&[&["volume", "create", "vm", "--size=1M"], &limits[..]].concat());
    let (start_time, mut read_count) = (Instant::now(), 0);
    for _ in 0..8 {
        let (disk, deadline) = (cluster.attach("vm"), Instant::now() + Duration::from_secs(5));
        for _ in (0..CREDIT_COUNT * 3 / 4).step_by(10).take_while(|_| Instant::now() < deadline) {
            let reads = (0..10).map(|_| disk.volume.client.read(0, 512));
            read_count += Disk::block_on(try_join_all(reads)).unwrap().len() as u64;
        }
        cluster.detach("vm", disk);
        let max_count = CREDIT_COUNT + start_time.elapsed().as_secs() + 10;
        assert!(read_count <= max_count, "the reconnections have refilled the credits");
    }
}

const WRITE_COUNT: u64 = 32;

fn build_write(sector: u64) -> Vec<u8> {
    [RawClient::build_request(CMD_WRITE, 0, sector * 512, 512).as_bytes(), &[7; 512]].concat()
}

/// Returns after the first reply, which shows that the gateway has received the batch.
fn send_throttled_writes(client: &mut RawClient, sectors: std::ops::Range<u64>) {
    client.send_bytes(&Vec::from_iter(sectors.flat_map(build_write)));
    assert_eq!(client.read_value::<SimpleReplyHeader>().error.get(), 0);
}

#[test]
fn throttled_writes_are_not_passed_by_a_later_read_of_another_connection() {
    let cluster = TestCluster::start(Topology::default());
    cluster.run(&["volume", "create", "vm", "--size=1M", "--iops=10"]);
    let [mut writer, mut reader] = [(); 2].map(|()| RawClient::open_export(&cluster, "vm"));
    send_throttled_writes(&mut writer, 0..WRITE_COUNT);
    assert_eq!(reader.read_data((WRITE_COUNT - 1) * 512, 512), [7; 512]);
}

#[test]
fn read_passes_the_payment_for_an_allocating_zero_write_of_another_connection() {
    let cluster = TestCluster::start(Topology::default());
    cluster.run(&["volume", "create", "vm", "--size=128M", "--bandwidth=1MiB"]);
    let [mut writer, mut reader] = [(); 2].map(|()| RawClient::open_export(&cluster, "vm"));
    let zero_write = RawClient::build_request(CMD_WRITE_ZEROES, CMD_FLAG_NO_HOLE, 0, 128 << 20);
    writer.send_bytes(&[&build_write(1), zero_write.as_bytes()].concat());
    assert_eq!(writer.read_value::<SimpleReplyHeader>().error.get(), 0);
    assert_eq!(reader.read_data(512, 512), [7; 512]);
}

/// Known issue: the gateway cannot tell a write in its socket's buffer from a new one.
#[test]
#[should_panic(expected = "the unread write has replaced the later one")]
fn write_in_the_socket_of_a_stalled_connection_replaces_no_later_write() {
    let cluster = TestCluster::start(Topology::default());
    cluster.run(&["volume", "create", "vm", "--size=1M", "--iops=2"]);
    let [mut stalled, mut other] = [(); 2].map(|()| RawClient::open_export(&cluster, "vm"));
    send_throttled_writes(&mut stalled, 1..WRITE_COUNT);
    stalled.send_bytes(&build_write(0));
    assert_eq!(other.call_command(CMD_WRITE, 0, 0, 512), 0);
    (1..WRITE_COUNT)
        .for_each(|_| assert_eq!(stalled.read_value::<SimpleReplyHeader>().error.get(), 0));
    assert!(other.read_data(0, 512) == [0xee; 512], "the unread write has replaced the later one");
}
