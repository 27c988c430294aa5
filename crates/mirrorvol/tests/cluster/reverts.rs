//! `snapshot revert`. The simulator's `revert_scenarios` interrupt it at every step.

use std::{fs::File, os::unix::fs::FileExt};

use mirrorvol_api::RevertState;
use rustix::fs::{SeekFrom, seek};

use crate::{
    backups::Shell,
    harness::{
        MIB, TestCluster, Topology, VolumeState,
        scenario::{VOLUME, assert_contains, assert_same_content},
    },
    metadata_loss::{back_up_etcd, rebuild_metadata},
    snapshot_losses::lose_blocks,
};

#[test]
fn revert_goes_back_and_forward_and_keeps_all_snapshots() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format", "5"]);
    let shell = Shell(&cluster);
    shell.run_script(
        "mirrorvol volume create vm --size $((10 * 1024 * 1024 + 512))
        write vm 'write -P 1 0 6M' 'write -P 2 10M 512'
        mirrorvol snapshot create vm@first
        mirrorvol volume resize vm --size 16M
        write vm 'write -P 3 1M 1M' 'discard 3M 2M' 'write -P 4 9M 3M' 'write -P 5 5500k 512'
        mirrorvol snapshot create vm@second
        write vm 'write -P 6 0 1536k'
        mirrorvol backup export vm@first --output full",
    );
    let (mut first, second) = (shell.read_image("vm@first"), shell.read_image("vm@second"));
    let revert = "mirrorvol snapshot revert vm@first --yes";
    for command in [revert, "mirrorvol backup import copy --input full"] {
        shell.assert_failure(command, "cluster upgrade finalize");
    }
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    shell.assert_failure("mirrorvol snapshot revert vm@first", "add --yes");
    shell.assert_failure("mirrorvol snapshot revert vm@third --yes", "has no snapshot third");
    let disk = cluster.attach(VOLUME);
    shell.assert_failure(revert, "has a client on gateway-0");
    cluster.detach(VOLUME, disk);

    cluster.kill(&["node-2-0"]);
    shell.run_script(revert);
    assert_same_content(&shell.read_image("vm@first"), &first);
    assert_same_content(&shell.read_image("vm@second"), &second);
    first.resize(16 * MIB as usize, 0);
    assert_same_content(&shell.read_image(VOLUME), &first);
    cluster.start_processes(&["node-2-0"]);
    shell.run_script("mirrorvol snapshot revert vm@second --yes");
    assert_same_content(&shell.read_image(VOLUME), &second);
    cluster.assert_images_converge(&[VOLUME]);
}

/// Returns the address of the first saved block that repeats `byte`.
fn find_saved_block(cluster: &TestCluster, byte: u8) -> u64 {
    let path = cluster.get_image_path(VOLUME, "node-0-0");
    cluster.stop(&["node-0-0"]);
    let (image, mut offset_bytes, mut block) = (File::open(path).unwrap(), 0, [0; 4096]);
    while block != [byte; 4096] {
        offset_bytes = seek(&image, SeekFrom::Data(offset_bytes + 4096)).unwrap();
        image.read_exact_at(&mut block, offset_bytes).unwrap();
    }
    cluster.start_processes(&["node-0-0"]);
    offset_bytes / 4096
}

#[test]
fn revert_that_meets_a_lost_block_stays_blocked_across_a_restore_of_etcd() {
    let mut cluster = TestCluster::start(Topology::default());
    cluster.has_damaged_files = true;
    let shell = Shell(&cluster);
    shell.run_script(
        "mirrorvol volume create vm --size 16M
        write vm 'write -P 1 0 4k' 'write -P 2 4k 8M'
        mirrorvol snapshot create vm@first
        write vm 'write -P 3 0 16M'",
    );
    let mut expected = shell.read_image("vm@first");
    lose_blocks(&cluster, &[find_saved_block(&cluster, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backup = back_up_etcd(&cluster, "etcd-0");
    shell.assert_failure("mirrorvol snapshot revert vm@first --yes", "the revert is blocked");

    rebuild_metadata(&cluster, Some(&backup));
    let status = cluster.wait_for_status(VOLUME, "lists its revert again", |status| {
        status.revert.as_ref().is_some_and(|revert| revert.state == RevertState::Blocked)
    });
    assert_contains(&status.reason.unwrap(), "the snapshot's block at offset 0");
    shell.assert_failure("write vm 'read 0 4k'", "has not ended");
    shell.assert_failure("mirrorvol backup export vm@first --output full", "needs a lost block");
    let advice = status.options.iter().find(|option| option.contains("snapshot revert")).unwrap();
    shell.run_script(advice.split('`').nth(1).unwrap());
    expected[..4096].fill(0);
    assert_same_content(&shell.read_image(VOLUME), &expected);
}
