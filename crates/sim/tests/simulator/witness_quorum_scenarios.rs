//! Random interleavings of rounds, changes of the witnesses, restores and rolled-back disks.
//!
//! They run the witness model without volumes, so that each node's part in a round or a check is a step.

use fastrand::Rng;
use mirrorvol_core::witness::{WitnessCheck, WitnessSet};
use mirrorvol_sim::{
    naming::{create_name, get_node_name},
    violation::CheckResult,
    witnesses::WitnessModel,
};

const MAX_NODE_COUNT: usize = 14;
const SEED_COUNT: u64 = 4000;
const STEP_COUNT: usize = 400;

#[derive(Default)]
struct Counts {
    round_count: u64,
    change_count: u64,
    /// The checks that were complete although some disk showed a restore.
    unnoticed_count: u64,
    /// The restores after which every node tried to check, and the check stayed incomplete.
    detected_count: u64,
}

fn build_nodes(racks: &[Option<usize>]) -> WitnessSet {
    let locate = |(node, rack): (usize, &Option<usize>)| {
        rack.map(|rack| (get_node_name(node), create_name(format!("rack{rack}"))))
    };
    racks.iter().enumerate().filter_map(locate).collect()
}

fn run_seed(seed: u64, counts: &mut Counts) -> CheckResult {
    let mut rng = Rng::with_seed(seed).fork();
    let (node_count, rack_count) = (rng.usize(5..=9), rng.usize(3..=6));
    let mut racks = Vec::from_iter(
        (0..MAX_NODE_COUNT).map(|it| (it < node_count).then(|| rng.usize(..rack_count))),
    );
    let mut model = WitnessModel::new(MAX_NODE_COUNT, build_nodes(&racks));
    let (mut backups, mut is_restored) = (vec![model.back_up_store()], false);
    for _ in 0..STEP_COUNT {
        let node = rng.usize(..MAX_NODE_COUNT);
        match rng.u8(..100) {
            0..3 => {
                let added = racks.iter_mut().filter(|rack| rack.is_none()).take(rng.usize(1..8));
                added.for_each(|rack| *rack = Some(rng.usize(..rack_count)));
            }
            3 => racks[node] = None,
            4 => racks[node] = Some(rng.usize(..rack_count)),
            5..7 => model.back_up_disk(node),
            7 => model.restore_disk(node),
            8 if rng.bool() => model.wipe_disk(node),
            9 => model.start_etcd_restart(),
            10..18 => backups.push(model.back_up_store()),
            18..21 => {
                let index = backups.len() - 1 - rng.usize(..backups.len().min(4));
                model.restore_store(backups[index].clone());
                is_restored = true;
                let mut nodes = Vec::from_iter(0..MAX_NODE_COUNT);
                rng.shuffle(&mut nodes);
                for node in nodes {
                    model.check_counter(node);
                    model.update_check()?;
                }
            }
            21..35 if !model.is_round_running() => model.start_round(),
            35..50 => {
                let previous = model.get_witnesses().current.clone();
                counts.round_count += u64::from(model.finish_round());
                counts.change_count += u64::from(model.get_witnesses().current != previous);
            }
            50..60 => model.check_counter(node),
            _ => model.record_round(node),
        }
        model.nodes = build_nodes(&racks);
        let check = model.update_check()?;
        if std::mem::take(&mut is_restored) && model.has_later_counter() {
            counts.unnoticed_count += u64::from(check == WitnessCheck::Complete);
            if check != WitnessCheck::Complete {
                counts.detected_count += 1;
                model.finish_rebuild();
            }
        }
    }
    Ok(())
}

#[test]
fn no_check_passes_after_a_restore_has_erased_a_round() {
    let mut counts = Counts::default();
    for seed in 0..SEED_COUNT {
        run_seed(seed, &mut counts).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    let Counts { round_count, change_count, unnoticed_count, detected_count } = counts;
    let counts = [round_count, change_count, unnoticed_count, detected_count];
    println!("rounds, changes, unnoticed restores, detected restores: {counts:?}");
    assert!(counts.iter().all(|&count| count > SEED_COUNT / 4), "{counts:?}");
}

/// Nodes 0 and 1 share a rack, and a check may omit both.
#[test]
fn check_without_one_rack_meets_two_nodes_of_a_round() {
    let mut model = WitnessModel::new(5, build_nodes(&[0, 0, 1, 2, 3].map(Some)));
    let backup = model.back_up_store();
    model.back_up_disk(2);
    model.start_round();
    let last_node = (0..5).find(|&node| {
        model.record_round(node);
        model.finish_round()
    });
    model.restore_disk(2);
    model.restore_store(backup);
    (2..5).for_each(|node| model.check_counter(node));
    let check = model.update_check().unwrap_or_else(|violation| panic!("{violation}"));
    assert_eq!((last_node, check), (Some(3), WitnessCheck::Pending));
}
