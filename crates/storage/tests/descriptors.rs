//! A test binary of its own, because it lowers the `RLIMIT_NOFILE` of its process.

use std::{sync::mpsc, thread, time::Duration};

use mirrorvol_core::{
    block::ChecksumKey,
    id::{ClusterId, InstanceId, VolumeId},
    replica::{Replica, VolumeDescriptor, VolumeLabel},
    store::Store,
};
use mirrorvol_storage::{Backend, Engine, FileDisk, NodeIdentity, StorageConfig};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const DESCRIPTOR_LIMIT: u64 = 256;
const REPLICA_COUNT: u64 = DESCRIPTOR_LIMIT;
const TIMEOUT: Duration = Duration::from_secs(120);

fn stop_and_recover_replicas() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let identity = NodeIdentity { cluster: ClusterId(1), node: "node".parse().unwrap() };
    let mut disk = FileDisk::open(directory.path(), Backend::Auto).unwrap();
    let config = StorageConfig { log_bytes: 8 << 20, ..StorageConfig::default() };
    let (mut engine, _) = Engine::open(&mut disk, config.clone(), &identity, 1).unwrap();
    for id in (0..REPLICA_COUNT).map(VolumeId) {
        let volume = VolumeDescriptor::new(id, 4096, ChecksumKey(1));
        let label = VolumeLabel::new("volume".parse().unwrap(), 2);
        engine.create_replica(Replica::new(volume, label, InstanceId(1)));
    }
    engine.shut_down(&mut disk).unwrap();
    let (engine, report) = Engine::open(&mut disk, config, &identity, 2).unwrap();
    assert_eq!((engine.list_replicas().count() as u64, report.faults), (REPLICA_COUNT, Vec::new()));
}

#[test]
fn node_with_more_files_than_descriptors_stops_and_recovers() {
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        stop_and_recover_replicas();
        sender.send(()).unwrap();
    });
    receiver.recv_timeout(TIMEOUT).expect("the engine must not wait for a descriptor");
}
