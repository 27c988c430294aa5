//! A restore of etcd that reverts a resize under a running owner.

use mirrorvol_core::{bitmap::REGION_BLOCKS, block::BLOCK_BYTES};
use mirrorvol_sim::cluster::Process;

use crate::script::{A, B, C, D, FAR_BLOCKS, SECOND, Script};

/// The restored record names the same owner and head, and other changes raise its version. An owner
/// that adopted its size would give D a copy without the last block.
#[test]
fn replacement_gets_the_blocks_of_a_resize_that_a_restore_has_reverted() {
    let mut script = Script::start_with(1, 2, 4);
    let backup = script.simulation.cluster.read_record(0);
    let size_bytes = (FAR_BLOCKS[0] + REGION_BLOCKS) * BLOCK_BYTES as u64;
    script.update_record(|record| record.volume.size_bytes = size_bytes);
    script.run_for(SECOND);
    let stamp = script.write_block(FAR_BLOCKS[0]);
    script.run_for(20 * SECOND);
    let version = script.get_record().version;
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.simulation.cluster.restore_record(0, backup);
    while script.get_record().version <= version {
        script.update_record(|_| {});
    }
    script.assign_node(D);
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.run_for(20 * SECOND);
    assert_eq!(script.read_block(FAR_BLOCKS[0]), Some(stamp));

    // The rebuild takes the size from the replicas.
    script.crash_writer();
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| record.volume.size_bytes = size_bytes);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C, D]);
    assert_eq!(script.get_stored_stamp(D, FAR_BLOCKS[0]), stamp);
}
