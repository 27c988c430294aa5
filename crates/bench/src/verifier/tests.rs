use super::*;

fn create_verifier() -> Verifier {
    Verifier::new(7, 0, InitialContent::Zeros)
}

fn write_block(verifier: &mut Verifier, offset_bytes: u64) -> Vec<u8> {
    let (write, data) = verifier.begin_write(offset_bytes, 4096);
    verifier.acknowledge_write(write);
    data
}

/// Verifies a read at offset 0 that returns `data`, and returns the illegal content, if any.
fn find_wrong_content(verifier: &mut Verifier, data: &[u8]) -> Option<SectorContent> {
    let read = verifier.begin_read(0, data.len() as u32);
    verifier.verify_read(read, data).err().map(|wrong_answer| wrong_answer.actual)
}

#[test]
fn lost_stale_misdirected_and_corrupted_data_is_rejected() {
    let mut verifier = create_verifier();
    let stale = write_block(&mut verifier, 0);
    let current = write_block(&mut verifier, 0);
    let neighbor = write_block(&mut verifier, 4096);
    let other_volume = write_block(&mut Verifier::new(7, 1, InitialContent::Zeros), 0);

    assert_eq!(find_wrong_content(&mut verifier, &current), None);
    assert_eq!(find_wrong_content(&mut verifier, &[0; 4096]), Some(SectorContent::Zeros));
    assert_eq!(find_wrong_content(&mut verifier, &stale), Some(SectorContent::Write(1)));
    for (data, volume_index, sector_index) in [(neighbor, 0, 8), (other_volume, 1, 0)] {
        let expected = SectorContent::Misdirected { volume_index, sector_index };
        assert_eq!(find_wrong_content(&mut verifier, &data), Some(expected));
    }
    for index in 0..current.len() {
        let mut corrupted = current.clone();
        corrupted[index] ^= 1;
        assert!(find_wrong_content(&mut verifier, &corrupted).is_some(), "index={index}");
    }
}

#[test]
fn overlapping_writes_may_apply_in_either_order_but_must_keep_it() {
    for last_index in 0..2 {
        let mut verifier = create_verifier();
        let (writes, data): (Vec<_>, Vec<_>) =
            (0..2).map(|_| verifier.begin_write(0, 4096)).unzip();
        writes.into_iter().for_each(|write| verifier.acknowledge_write(write));
        assert_eq!(find_wrong_content(&mut verifier, &data[last_index]), None);
        assert!(find_wrong_content(&mut verifier, &data[1 - last_index]).is_some());
    }
}

#[test]
fn unacknowledged_write_may_appear_late_but_not_revert() {
    let mut verifier = create_verifier();
    let (_, unknown) = verifier.begin_write(0, 4096);
    let acknowledged = write_block(&mut verifier, 0);
    assert_eq!(find_wrong_content(&mut verifier, &acknowledged), None);
    assert_eq!(find_wrong_content(&mut verifier, &unknown), None);
    assert!(find_wrong_content(&mut verifier, &acknowledged).is_some());
}

#[test]
fn read_may_return_either_side_of_a_concurrent_write() {
    let mut verifier = create_verifier();
    let old = write_block(&mut verifier, 0);
    let reads = [verifier.begin_read(0, 4096), verifier.begin_read(0, 4096)];
    let new = write_block(&mut verifier, 0);
    for (read, data) in reads.into_iter().zip([new, old]) {
        assert_eq!(verifier.verify_read(read, &data), Ok(()));
    }
}

#[test]
fn partial_write_must_preserve_the_rest_of_its_block() {
    let mut verifier = create_verifier();
    let mut block = write_block(&mut verifier, 0);
    let (write, sector) = verifier.begin_write(1024, 512);
    verifier.acknowledge_write(write);
    assert!(find_wrong_content(&mut verifier, &block).is_some());
    block[1024..1536].copy_from_slice(&sector);
    assert_eq!(find_wrong_content(&mut verifier, &block), None);
    block[..1024].fill(0);
    assert_eq!(find_wrong_content(&mut verifier, &block), Some(SectorContent::Zeros));
}

#[test]
fn initial_content_is_checked_as_declared() {
    let foreign = [0x5a; 512];
    assert_eq!(find_wrong_content(&mut create_verifier(), &foreign), Some(SectorContent::Foreign));

    let mut verifier = Verifier::new(7, 0, InitialContent::Unknown);
    assert_eq!(find_wrong_content(&mut verifier, &foreign), None);
    assert_eq!(verifier.get_unverified_sector_count(), 1);

    let mut verifier = Verifier::new(7, 0, InitialContent::Prefilled);
    let prefill = verifier.generate_prefill(0, 512);
    assert_eq!(find_wrong_content(&mut verifier, &prefill), None);
    assert_eq!(find_wrong_content(&mut verifier, &[0; 512]), Some(SectorContent::Zeros));
}

#[test]
fn rewrites_take_no_memory_and_count_as_one_change() {
    let mut verifier = create_verifier();
    for _ in 0..2 {
        for offset_bytes in [0, 4096, 0, 200 << 30, 0] {
            write_block(&mut verifier, offset_bytes);
        }
        assert_eq!(verifier.take_changed_bytes(), 3 * 4096);
    }
    assert_eq!(verifier.blocks.values().map(Candidates::len).sum::<usize>(), 3);
    assert_eq!(verifier.get_written_ranges(), [0..8192, 200 << 30..(200 << 30) + 4096]);
}

#[test]
fn only_a_trimmed_sector_may_and_must_read_as_zeros() {
    let mut verifier = Verifier::new(7, 0, InitialContent::Zeros);
    let (write, data) = verifier.begin_write(0, 8192);
    verifier.acknowledge_write(write);
    let concurrent_read = verifier.begin_read(0, 4096);
    let trim = verifier.begin_trim(0, 4096);
    verifier.acknowledge_write(trim);
    assert!(verifier.verify_read(concurrent_read, &[0; 4096]).is_ok());
    let mut is_legal = |offset_bytes, data: &[u8]| {
        let read = verifier.begin_read(offset_bytes, 4096);
        verifier.verify_read(read, data).is_ok()
    };
    assert!(is_legal(0, &[0; 4096]));
    assert!(!is_legal(0, &data[..4096]));
    assert!(!is_legal(4096, &[0; 4096]));
}
