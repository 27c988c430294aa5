//! Steps that the recovery tests share. They act on `VOLUME` in the default topology.

use std::{fs, ops::Range};

use mirrorvol_bench::client::ClientError;

use super::{
    MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState, VolumeStatus, wait_until,
};

pub const VOLUME: &str = "vm";
pub const VOLUME_BYTES: u64 = 16 * MIB;
pub const NODE_A: &str = NODES[0];
pub const NODE_B: &str = NODES[1];
pub const NODE_C: &str = NODES[2];

/// Returns the byte range of the MiB with this index.
pub const fn get_region(index: u64) -> Range<u64> {
    index * MIB..(index + 1) * MIB
}

/// Returns a volume's content: zeros, except for the listed regions and their byte values.
pub fn build_content(regions: &[(u64, u8)]) -> Vec<u8> {
    let mut content = vec![0; VOLUME_BYTES as usize];
    for &(index, byte) in regions {
        content[(index * MIB) as usize..][..MIB as usize].fill(byte);
    }
    content
}

#[track_caller]
pub fn assert_same_content(actual: &[u8], expected: &[u8]) {
    assert_eq!(actual.len(), expected.len());
    let offset = actual.iter().zip(expected).position(|(actual, expected)| actual != expected);
    assert_eq!(offset, None, "the content differs at this offset");
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is missing from:\n{text}");
}

impl TestCluster {
    /// Starts the default topology with `VOLUME`. `options` are passed to `local up`.
    pub fn start_with_volume(options: &[&str]) -> Self {
        let cluster = Self::start_with_options(Topology::default(), options);
        cluster.create_volume(VOLUME, VOLUME_BYTES);
        cluster
    }

    /// Attaches, writes verified data, and detaches.
    #[track_caller]
    pub fn write_detached(&self, range: Range<u64>) {
        let disk = self.attach(VOLUME);
        disk.write(range);
        self.detach(VOLUME, disk);
    }

    /// Attaches, fills the listed regions with their byte values, and detaches.
    #[track_caller]
    pub fn fill_regions(&self, regions: &[(u64, u8)]) {
        let disk = self.attach(VOLUME);
        regions.iter().for_each(|&(index, byte)| disk.fill_range(get_region(index), byte));
        self.detach(VOLUME, disk);
    }

    /// Attaches, reads the whole volume, and detaches.
    #[track_caller]
    pub fn assert_volume_content(&self, expected: &[u8]) {
        let disk = self.attach(VOLUME);
        assert_same_content(&disk.read_range(0..VOLUME_BYTES), expected);
        self.detach(VOLUME, disk);
    }

    #[track_caller]
    pub fn export_replica(&self, node: &str) -> Vec<u8> {
        let path = self.get_scratch_path("export.img");
        self.run(&["replica", "export", VOLUME, "--node", node, "--output", &path]);
        let content = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        content
    }

    /// Asserts that a new connection is refused, and waits until the status agrees.
    #[track_caller]
    pub fn assert_unavailable(&self) -> VolumeStatus {
        wait_until("the gateway refuses the volume as unavailable", || {
            match self.try_attach("gateway-0", VOLUME) {
                Ok(_) => panic!("{VOLUME} is served: {:#?}", self.get_status(VOLUME)),
                Err(ClientError::Refused(reason)) if reason.contains("proven current") => Ok(()),
                Err(error) => Err(error),
            }
        });
        let status = self.wait_for_state(VOLUME, VolumeState::Unavailable);
        assert!(status.replicas.iter().all(|it| it.state != ReplicaState::InSync), "{status:#?}");
        status
    }

    /// Asserts that the volume is refused, and that its status names `node remove` with `arguments`.
    #[track_caller]
    pub fn assert_awaited(&self, arguments: &str) {
        self.assert_unavailable();
        self.wait_for_status_text(&format!("`mirrorvol node remove {arguments}`"));
    }

    /// Like `assert_awaited`, and then runs that command.
    #[track_caller]
    pub fn remove_awaited(&self, arguments: &str) {
        self.assert_awaited(arguments);
        self.run(&Vec::from_iter(
            ["node", "remove", "--yes"].into_iter().chain(arguments.split(' ')),
        ));
    }

    /// Waits until the text of `volume status` contains `expected`, and returns it.
    #[track_caller]
    pub fn wait_for_status_text(&self, expected: &str) -> String {
        wait_until(&format!("the status contains {expected:?}"), || {
            let text = self.run(&["volume", "status", VOLUME]);
            if text.contains(expected) { Ok(text) } else { Err(text) }
        })
    }

    /// Verifies every write and the images, and that no replica was ever quarantined.
    #[track_caller]
    pub fn assert_recovery(&self) {
        let disk = self.attach(VOLUME);
        disk.verify_writes();
        self.detach(VOLUME, disk);
        self.assert_images_converge(&[VOLUME]);
        assert!(!self.read_logs().contains("replica_quarantined"), "a replica was quarantined");
    }

    /// Leaves C current, and A and B quarantined. Each side had two takeovers and as many writes.
    /// Returns the content of A and B, and the content of C.
    ///
    /// `VOLUME` must have `min_write_replicas` 1.
    pub fn create_divergence(&self) -> (Vec<u8>, Vec<u8>) {
        self.fill_regions(&[(0, 1), (1, 1)]);
        self.stop(&[NODE_C]);
        self.fill_regions(&[(1, 2)]);
        self.fill_regions(&[(4, 2)]);
        self.stop(&[NODE_A, NODE_B]);
        self.start_processes(&[NODE_C]);
        self.assert_unavailable();
        self.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
        self.fill_regions(&[(1, 3), (8, 3)]);
        self.start_processes(&[NODE_A, NODE_B]);
        self.wait_for_quarantine(&[NODE_A, NODE_B]);
        (build_content(&[(0, 1), (1, 2), (4, 2)]), build_content(&[(0, 1), (1, 3), (8, 3)]))
    }

    /// Starts the default topology with `VOLUME`, which one replica may write alone.
    pub fn start_with_single_writer_volume() -> Self {
        let cluster = Self::start(Topology::default());
        let size = VOLUME_BYTES.to_string();
        cluster.run(&["volume", "create", VOLUME, "--size", &size, "--min-write-replicas", "1"]);
        cluster
    }

    /// Waits until exactly `nodes` are quarantined, and the other replicas are in sync.
    #[track_caller]
    pub fn wait_for_quarantine(&self, nodes: &[&str]) -> VolumeStatus {
        self.wait_for_status(VOLUME, &format!("is quarantined on {nodes:?}"), |status| {
            status.replicas.iter().all(|replica| match nodes.contains(&replica.node.as_str()) {
                true => replica.state == ReplicaState::Quarantined,
                false => replica.state == ReplicaState::InSync,
            })
        })
    }
}
