use super::*;
use crate::{
    block::{BLOCK_BYTES, ChecksumKey, ZERO_BLOCK},
    counter::Epoch,
    id::{Name, SnapshotId, VolumeId},
    record::VolumeRecord,
    replica::VolumeDescriptor,
};

const AREA: SnapshotArea = SnapshotArea::DEFAULT;

fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

fn create_record(size_bytes: u64) -> VolumeRecord {
    let volume = VolumeDescriptor::new(VolumeId(1), size_bytes, ChecksumKey(1));
    VolumeRecord::new(parse_name("disk"), volume, 2, [])
}

fn create_snapshot() -> Snapshot {
    let (id, name) = (SnapshotId(0x0102), parse_name("ab"));
    Snapshot {
        id,
        name,
        size_bytes: 512,
        created_millis: 3,
        epoch: Epoch(4),
        origin_id: None,
        group_id: None,
    }
}

fn pad_block(prefix: &[u8]) -> Vec<u8> {
    [prefix, &ZERO_BLOCK[prefix.len()..]].concat()
}

#[test]
fn stored_blocks_have_their_documented_bytes() {
    let entry = DirectoryEntry {
        id: SnapshotId(0x0102),
        slot: 255,
        is_deleted: true,
        is_damaged: false,
        is_unconfirmed: false,
        has_loss_intent: false,
        is_tentative: false,
    };
    let block = pad_block(&[2, 1, 0, 0, 0, 0, 0, 0, 255, 0, 1]);
    assert_eq!(Directory(vec![entry]).to_block(), block);
    assert_eq!(Directory::from_block(&AREA, &block), Directory(vec![entry]));

    let damaged = Directory(vec![DirectoryEntry { is_deleted: false, is_damaged: true, ..entry }]);
    let block = pad_block(&[2, 1, 0, 0, 0, 0, 0, 0, 255, 0, 2]);
    assert_eq!(damaged.to_block(), block);
    assert_eq!(Directory::from_block(&AREA, &block), damaged);
    assert_eq!(damaged.find_layers(entry.id), None);
    assert_eq!(Directory::from_block(&AREA, &DAMAGE_MARKER), Directory::default());

    let integers = [0x0102_u64, 512, 3, 4].map(u64::to_le_bytes);
    let block = pad_block(&[integers.as_flattened(), b"\x02ab"].concat());
    assert_eq!(encode_header(&create_snapshot()), block);
    assert_eq!(decode_header(&block), Some(create_snapshot()));
    assert_eq!(decode_header(&ZERO_BLOCK), None);

    let page = MapPage::from_block(&pad_block(&[0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0x60, 2]));
    let expected = [
        (2049, SavedBlock::Zero),
        (2050, SavedBlock::Pooled(0x6000_0000)),
        (2051, SavedBlock::Lost),
    ];
    assert_eq!(page.iterate_entries(2).collect::<Vec<_>>(), expected);

    assert_eq!(AREA.get_map(0), (1 << 30) + 257..(1 << 30) + 257 + (1 << 20));
    assert_eq!(AREA.get_pool(), (5 << 28) + 257..(15 << 28) - 1);
}

#[test]
fn directory_holds_every_slot() {
    let create_entry = |slot| DirectoryEntry {
        id: SnapshotId(u64::from(slot) + 1),
        slot,
        is_deleted: false,
        is_damaged: false,
        is_unconfirmed: slot % 2 == 0,
        has_loss_intent: slot % 5 == 0,
        is_tentative: slot % 7 == 0,
    };
    let directory = Directory((0..AREA.slot_count).map(create_entry).collect());
    assert_eq!(Directory::from_block(&AREA, &directory.to_block()), directory);
}

#[test]
fn creation_is_refused_past_each_limit() {
    let (max_bytes, size_bytes) = (4 << 40, (4 << 40) + BLOCK_BYTES as u64);
    let mut record = create_record(size_bytes);
    let result = request_creation(&mut record, parse_name("a"), 0, AREA);
    assert_eq!(result, Err(SnapshotError::VolumeTooLarge { size_bytes, max_bytes }));
    assert_eq!(record, create_record(size_bytes));

    let mut record = create_record(max_bytes);
    let mut request_name = |name: &str| request_creation(&mut record, parse_name(name), 0, AREA);
    (0..256).for_each(|index| request_name(&index.to_string()).unwrap());
    assert_eq!(request_name("7"), Err(SnapshotError::AlreadyExists(parse_name("7"))));
    assert_eq!(request_name("256"), Err(SnapshotError::TooMany(256)));
}

#[test]
fn damaged_snapshot_can_only_be_deleted() {
    let (mut record, name) = (create_record(512), parse_name("ab"));
    record.snapshots.published.push(create_snapshot());
    record.snapshots.damaged.push(create_snapshot().id);
    assert_eq!(record.snapshots.find_readable(&name), Err(SnapshotError::Damaged(name.clone())));
    let result = request_creation(&mut record, parse_name("new"), 0, AREA);
    assert_eq!(result, Err(SnapshotError::Damaged(name.clone())));
    assert_eq!(request_deletion(&mut record, &name), Ok(create_snapshot().id));
}

#[test]
fn only_the_running_import_may_grow_a_volume_whose_tail_may_have_data() {
    let mut record = create_record(512);
    let check_growth =
        |record: &VolumeRecord| [None, Some(7)].map(|id| record.check_growth(id).is_ok());
    assert_eq!(check_growth(&record), [true, false]);
    let goal = RevertGoal::Snapshot { id: create_snapshot().id, skips_lost_blocks: false };
    let epoch = record.membership.epoch;
    for (epoch, stage, expected) in [
        (epoch, RevertStage::Importing, [false, true]),
        (epoch.get_next(), RevertStage::Importing, [false, false]),
        (epoch, RevertStage::Reverting(Default::default()), [false, false]),
        (epoch, RevertStage::Ended(RevertOutcome::Cancelled), [true, false]),
    ] {
        let revert = Revert { id: 7, epoch: record.membership.epoch, goal: goal.clone(), stage };
        let mut record = record.clone();
        record.snapshots.revert = Some(crate::format::Gated::from_decoded(revert));
        record.membership.epoch = epoch;
        assert_eq!(check_growth(&record), expected, "epoch={epoch}, stage={stage:?}");
    }
    record.snapshots.published.push(create_snapshot());
    record.snapshots.damaged.push(create_snapshot().id);
    assert_eq!(record.check_growth(None), Err(SnapshotError::Damaged(parse_name("ab"))));
}
