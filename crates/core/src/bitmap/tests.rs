use super::*;

fn parse_node(index: usize) -> Name {
    format!("node-{index}").parse().unwrap()
}

/// Write `n` changes block `n`. Node `n / 10` leaves after every tenth, with 3 unacknowledged writes.
fn build_bitmap(departure_count: u64) -> IntentBitmap {
    let mut bitmap = IntentBitmap::default();
    for block in 1..=departure_count * 10 + 5 {
        bitmap.mark_extent(Extent::from_block(block));
        if block.is_multiple_of(10) {
            let last_writes = (block - 2..=block).map(Extent::from_block).collect();
            let node = parse_node(block as usize / 10);
            bitmap.add_departure(Some(node), last_writes, Sequence(block));
        }
    }
    bitmap
}

#[test]
fn changes_cover_every_later_write_and_are_exact_at_the_newest_departures() {
    let bitmap = build_bitmap(5);
    for sequence in 0..=55 {
        let changes = bitmap.list_changes_since(Sequence(sequence));
        let first_block = match sequence {
            ..17 => 1,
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
    let departures = summary.departures.iter();
    let actual: Vec<_> =
        departures.map(|it| (it.node.clone(), it.changes.blocks.is_some())).collect();
    assert_eq!(actual, [(Some(parse_node(1)), false), (Some(parse_node(3)), true)]);
    assert!(summary.departures[0].changes.may_contain(599_999 * 32));
    assert!(summary.get_encoded_bytes() <= MAX_ADOPTED_BYTES);
}
