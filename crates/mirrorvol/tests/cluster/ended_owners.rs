//! A record that names an ended owner of a running gateway.

use mirrorvol_core::record::{SwapOutcome, VolumeRecord};

use crate::harness::{
    Disk, TestCluster, VolumeState,
    scenario::{VOLUME, get_region},
    wait_until,
};

/// The test writes the old owner back itself, because a process would notice a real restore.
#[test]
fn gateway_releases_a_record_that_names_its_ended_owner_after_an_etcd_restart() {
    let cluster = TestCluster::start_with_volume(&[]);
    let name = VOLUME.parse().unwrap();
    let client = cluster.connect_etcd();
    let read_record = || Disk::block_on(client.read_record(&name)).ok().flatten();
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    let owner = read_record().unwrap().record.membership.owner;
    assert!(owner.is_some());
    cluster.detach(VOLUME, disk);
    cluster.stop(&["controller"]);

    let stored = read_record().unwrap();
    let mut record = VolumeRecord { version: stored.record.version + 1, ..stored.record };
    record.membership.owner = owner;
    let outcome = Disk::block_on(client.swap_record(stored.revision, &record));
    assert!(matches!(outcome, SwapOutcome::Written { .. }), "{outcome:?}");
    cluster.kill(&["etcd"]);
    cluster.start_processes(&["etcd"]);
    wait_until("the record has no owner", || match read_record() {
        Some(stored) if stored.record.membership.owner.is_none() => Ok(()),
        other => Err(other.map(|stored| stored.record.membership.owner)),
    });
    cluster.start_processes(&["controller"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.attach(VOLUME).verify_writes();
}
