use std::time::{Duration, Instant};

use super::*;
use crate::{
    block::{BLOCK_BYTES, MAX_VOLUME_BYTES},
    id::{DiskId, Incarnation, InstanceId},
};

const MAX_BLOCK_COUNT: u64 = MAX_VOLUME_BYTES / BLOCK_BYTES as u64;

fn parse_node(index: usize) -> Name {
    format!("node-{index}").parse().unwrap()
}

fn build_member(index: usize) -> Member {
    let node = parse_node(index);
    Member { node, disk_id: DiskId(1), incarnation: Incarnation(1), instance: InstanceId(1) }
}

/// Write `n` changes block `n`. Node `n / 10` leaves after every tenth, with 3 unacknowledged writes.
fn build_bitmap(peer_dirty_set_count: u64) -> IntentBitmap {
    let mut bitmap = IntentBitmap::default();
    for block in 1..=peer_dirty_set_count * 10 + 5 {
        bitmap.mark_extent(Extent::from_block(block));
        if block.is_multiple_of(10) {
            let last_writes = (block - 2..=block).map(Extent::from_block).collect();
            let member = build_member(block as usize / 10);
            bitmap.add_peer_dirty_set(Some(&member), last_writes, Sequence(block));
        }
    }
    bitmap
}

#[test]
fn changes_cover_every_later_write_and_are_exact_at_each_peer_dirty_set() {
    let bitmap = build_bitmap(5);
    for sequence in 0..=55 {
        let changes = bitmap.list_changes_since(Sequence(sequence));
        let first_block = match sequence {
            ..7 => 1,
            ..50 if sequence % 10 >= 7 => sequence + 1,
            _ => sequence / 10 * 10 + 1,
        };
        let blocks: Vec<_> = changes.blocks.unwrap().iterate_from(0).collect();
        assert_eq!(blocks, Vec::from_iter(first_block..=55), "sequence={sequence}");
        assert_eq!(changes.base, Sequence(first_block - 1), "sequence={sequence}");
    }
}

#[test]
fn summary_omits_the_target_and_the_blocks_that_exceed_its_size() {
    let mut bitmap = build_bitmap(3);
    // These take 1.2 MB, and so fit once.
    (0..600_000).for_each(|index| bitmap.mark_extent(Extent::from_block(index * 32)));
    let summary = bitmap.build_summary(&parse_node(2));
    let peer_dirty_sets = summary.peer_dirty_sets.iter();
    let actual: Vec<_> =
        peer_dirty_sets.map(|it| (it.node.clone(), it.changes.blocks.is_some())).collect();
    assert_eq!(actual, [(Some(parse_node(1)), false), (Some(parse_node(3)), true)]);
    assert!(summary.peer_dirty_sets[0].changes.may_contain(599_999 * 32));
    assert!(summary.get_encoded_bytes() <= MAX_ADOPTED_BYTES);
}

/// A node's thread runs this at the end of a resync. One step for each region took seconds.
#[test]
fn regions_of_a_trim_of_the_largest_volume_are_found_in_one_step() {
    const MAX_DURATION: Duration = Duration::from_millis(500);
    let trim = Extent::from_range(5 * REGION_BLOCKS + 1..MAX_BLOCK_COUNT);
    let (mut blocks, mut expected) = (BlockSet::default(), RegionSet::default());
    for extent in [Extent::from_block(1), Extent::from_block(3), trim] {
        blocks.insert_range(extent.to_range());
        expected.insert_range(list_regions(extent));
    }
    // The shortest run excludes the delays of a busy machine.
    let is_fast = (0..10).any(|_| {
        let start_time = Instant::now();
        assert!(Changes::from_blocks(Sequence::ZERO, blocks.clone()).regions == expected);
        start_time.elapsed() < MAX_DURATION
    });
    assert!(is_fast, "every run exceeded {MAX_DURATION:?}");
}

#[test]
fn largest_bitmap_reply_fits_a_frame() {
    const MAX_FRAME_BYTES: usize = 16 << 20;
    let mut bitmap = IntentBitmap::default();
    let mut regions = (0..MAX_BLOCK_COUNT / REGION_BLOCKS).step_by(2);
    let mut reply_bytes = Vec::new();
    for index in 0..=4 {
        // Each set stays below `MAX_CHANGED_BLOCK_BYTES`, and their union exceeds it.
        for region in regions.by_ref().take(1 << 21) {
            bitmap.mark_extent(Extent::from_block(region * REGION_BLOCKS));
        }
        bitmap.limit_changed_blocks();
        let summary_bytes = bitmap.build_summary(&parse_node(9)).get_encoded_bytes();
        reply_bytes.extend((0..=index).map(|sequence| {
            bitmap.list_changes_since(Sequence(sequence)).get_encoded_bytes() + summary_bytes
        }));
        bitmap.add_peer_dirty_set(
            Some(&build_member(index as usize)),
            Vec::new(),
            Sequence(index + 1),
        );
    }
    let max_bytes = reply_bytes.into_iter().max().unwrap();
    assert!((MAX_CHANGED_BLOCK_BYTES..MAX_FRAME_BYTES).contains(&max_bytes), "{max_bytes} bytes");
}

/// A resync invalidates each listed block on its target, which may hold the last readable copy.
#[test]
fn changes_stay_exact_when_peer_dirty_sets_exceed_their_total_size() {
    let is_block_listed = |bitmap: &IntentBitmap, block| {
        let blocks = bitmap.list_changes_since(Sequence(10)).blocks.unwrap();
        blocks.iterate_from(block).next() == Some(block)
    };
    let mut bitmap = build_bitmap(20);
    // Every second block, from block 0: 3 MiB in each peer dirty set.
    bitmap.newer_blocks.0 = Some(BlockSet::from_bits(&vec![0x55; 3 << 20]));
    assert!(!is_block_listed(&bitmap, 1));
    bitmap.add_peer_dirty_set(Some(&build_member(21)), Vec::new(), Sequence(300));
    assert!(
        !is_block_listed(&bitmap, 1),
        "the changes since sequence 10 include unchanged block 1"
    );
}

#[test]
fn peer_dirty_set_belongs_only_to_the_disk_that_left() {
    let bitmap = build_bitmap(1);
    let dirty_set = &bitmap.peer_dirty_sets[0];
    let member = Member { node: dirty_set.node.clone().unwrap(), ..build_member(0) };
    assert!(dirty_set.is_of_member(&member));
    assert!(!dirty_set.is_of_member(&Member { disk_id: DiskId(2), ..member }));
}
