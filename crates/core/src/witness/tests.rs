use super::{WitnessCheck::*, *};
use crate::{block::ChecksumKey, record::Assignment, replica::VolumeDescriptor};

fn build_name(prefix: &str, index: usize) -> Name {
    format!("{prefix}-{index:03}").parse().unwrap()
}

/// The nodes are numbered in the order of their racks.
fn build_set(rack_sizes: &[usize]) -> WitnessSet {
    let racks = rack_sizes.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]);
    racks
        .enumerate()
        .map(|(node, rack)| (build_name("node", node), build_name("rack", rack)))
        .collect()
}

fn select_nodes(set: &WitnessSet, is_selected: impl Fn(usize) -> bool) -> BTreeSet<Name> {
    set.iterate_nodes().enumerate().filter(|it| is_selected(it.0)).map(|it| it.1.clone()).collect()
}

fn evaluate_nodes(set: &WitnessSet, checked_nodes: BTreeSet<Name>) -> WitnessCheck {
    set.evaluate_checks(&NodeChecks { checked_nodes, ..NodeChecks::default() })
}

fn is_quorum(set: &WitnessSet, nodes: &BTreeSet<Name>) -> bool {
    set.has_quorum(|node| nodes.contains(node), |_| false)
}

/// Returns every partition of `node_count` nodes into racks of at most `max_size`.
fn list_topologies(node_count: usize, max_size: usize) -> Vec<Vec<usize>> {
    let extend = |size| {
        list_topologies(node_count - size, size)
            .into_iter()
            .map(move |it| [vec![size], it].concat())
    };
    if node_count == 0 {
        vec![vec![]]
    } else {
        (1..=max_size.min(node_count)).flat_map(extend).collect()
    }
}

#[test]
fn every_quorum_shares_two_nodes_with_a_complete_check_and_one_with_a_partial_check() {
    for rack_sizes in (2..=8).flat_map(|node_count| list_topologies(node_count, node_count)) {
        let set = build_set(&rack_sizes);
        let select_mask = |mask: u32| select_nodes(&set, |index| mask >> index & 1 == 1);
        let masks = 0..1 << set.0.len();
        let quorums = Vec::from_iter(masks.clone().filter(|&it| is_quorum(&set, &select_mask(it))));
        assert!(quorums.iter().all(|it| 2 * it.count_ones() as usize >= set.0.len()));
        for checked in masks {
            let shared_count = quorums.iter().map(|it| (it & checked).count_ones()).min().unwrap();
            let expected = match evaluate_nodes(&set, select_mask(checked)) {
                Pending => 0,
                Partial => 1,
                Complete => 2,
            };
            assert!(shared_count >= expected, "rack_sizes={rack_sizes:?}, checked={checked:b}");
        }
    }
}

#[test]
fn loss_of_one_of_four_racks_stops_no_check_and_loss_of_half_the_nodes_no_round() {
    let topologies = (5..=12).flat_map(|node_count| list_topologies(node_count, node_count));
    for rack_sizes in topologies.filter(|it| it.len() >= 4).chain([vec![3; 3], vec![30; 30]]) {
        let set = build_set(&rack_sizes);
        for (rack, &size) in rack_sizes.iter().enumerate() {
            let first_index: usize = rack_sizes[..rack].iter().sum();
            let others =
                select_nodes(&set, |index| !(first_index..first_index + size).contains(&index));
            assert_eq!(is_quorum(&set, &others), 2 * size <= set.0.len(), "{rack_sizes:?}");
            assert_eq!(evaluate_nodes(&set, others), Complete, "rack_sizes={rack_sizes:?}");
        }
    }
}

#[test]
fn unchecked_nodes_are_limited_by_the_cluster_size() {
    // Each row has the node count, and the most unchecked nodes of a complete and of a partial check.
    for (node_count, complete_count, partial_count) in
        [(3, 0, 1), (4, 0, 1), (5, 1, 2), (900, 448, 449)]
    {
        let set = build_set(&vec![1; node_count]);
        let evaluate = |count| evaluate_nodes(&set, select_nodes(&set, |index| index >= count));
        let actual = [complete_count, partial_count, partial_count + 1].map(evaluate);
        assert_eq!(actual, [Complete, Partial, Pending], "node_count={node_count}");
    }
}

#[test]
fn blank_and_waived_nodes_end_a_wait_but_form_no_quorum() {
    let set = build_set(&[1; 7]);
    let select_range = |range: std::ops::Range<usize>| select_nodes(&set, |it| range.contains(&it));
    let evaluate = |checked, blank, waived| {
        set.evaluate_checks(&NodeChecks {
            checked_nodes: select_range(checked),
            blank_nodes: select_range(blank),
            waived_nodes: select_range(waived),
        })
    };
    assert_eq!(evaluate(0..6, 0..3, 0..0), Pending);
    assert_eq!(evaluate(0..7, 0..7, 0..0), Complete);
    assert_eq!(evaluate(0..3, 0..0, 3..6), Pending);
    assert_eq!(evaluate(0..3, 0..0, 3..7), Complete);

    let recorded = select_range(0..3);
    for (removed, expected) in [(select_range(3..6), false), (select_range(3..7), true)] {
        assert_eq!(set.has_quorum(|it| recorded.contains(it), |it| removed.contains(it)), expected);
    }
}

#[test]
fn check_needs_both_sets_during_a_change() {
    let (small, large) = (build_set(&[1; 5]), build_set(&[1; 11]));
    let stable = Witnesses { current: small.clone(), next: None };
    assert_eq!(stable.propose_nodes(&small), None);
    let changing = stable.propose_nodes(&large).unwrap();
    let changed = changing.finish_change().unwrap();
    for (range, expected) in
        [(0..5, [Complete, Pending, Pending]), (3..11, [Pending, Pending, Complete])]
    {
        let checked_nodes = select_nodes(&large, |index| range.contains(&index));
        let checks = NodeChecks { checked_nodes, ..NodeChecks::default() };
        assert_eq!([&stable, &changing, &changed].map(|it| it.evaluate_checks(&checks)), expected);
    }
}

#[test]
fn round_covers_only_the_decisions_from_before_its_start() {
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let [initial, added] = [0, 1].map(|index| build_name("node", index));
    let mut previous = VolumeRecord::new(build_name("vm", 0), volume, 2, [initial.clone()]);
    let decide = |previous: &VolumeRecord| {
        let mut record = previous.clone();
        record.membership.assignments.push(Assignment::new(added.clone()));
        record.require_witnesses(previous);
        record.membership.unwitnessed_promotion = Some(Epoch(previous.version));
        record
    };
    let mut record = decide(&previous);
    assert!(record.awaits_witnesses(&added) && !record.awaits_witnesses(&initial));
    let decisions = PendingDecisions::from_record(&record).unwrap();

    let mut other_volume = record.clone();
    other_volume.volume.id = VolumeId(2);
    previous.version += 2;
    for later in [other_volume, decide(&previous)] {
        let mut marked = later.clone();
        decisions.mark_witnessed(&mut marked);
        assert_eq!(marked, later);
    }
    PendingDecisions::from_promotion(&record).unwrap().mark_witnessed(&mut record);
    assert!(record.awaits_witnesses(&added) && record.membership.unwitnessed_promotion.is_none());
    decisions.mark_witnessed(&mut record);
    assert_eq!(PendingDecisions::from_record(&record), None);
}

/// Known issue: a quorum must keep two nodes after the loss of any rack.
#[test]
#[should_panic(expected = "three of five nodes are no quorum")]
fn majority_of_the_nodes_is_a_quorum_in_small_racks() {
    let set = build_set(&[2, 1, 1, 1]);
    assert!(is_quorum(&set, &select_nodes(&set, |index| index >= 2)));
    let is_reached = is_quorum(&set, &select_nodes(&set, |index| index < 3));
    assert!(is_reached, "three of five nodes are no quorum");
}
