//! Slow nodes, as the owners of their volumes report them, and when to replace their replicas.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::{
    id::{Name, VolumeId},
    record::{Slowness, VolumeRecord},
};

use crate::view::View;

/// A node that is fast for less than this between two slow periods has stayed slow.
const MAX_RECOVERY_GAP: Duration = Duration::from_mins(1);
/// A node without replicas is not measured, so rebalancing avoids it for this long.
pub const AVOIDANCE_TIME: Duration = Duration::from_hours(24);
/// If more than one node in this many is slow, they share a cause, to which copying would add load.
const NODES_PER_REPLACED_NODE: usize = 100;

fn iter_reports(view: &View) -> impl Iterator<Item = (&VolumeRecord, &Name, Slowness)> {
    let records = view.volumes.values().map(|stored| &stored.record);
    let reports = records.flat_map(|record| {
        let replicas = record.status.report.replicas.iter();
        replicas.filter_map(move |report| Some((record, &report.node, report.slowness?)))
    });
    reports.filter(|(record, node, _)| {
        record.membership.owner.as_ref().is_some_and(|owner| view.is_owner_live(owner))
            && view.find_live_process(node).is_some()
    })
}

/// Returns the worst report on each live node that a live owner finds slow.
pub fn find_slow_nodes(view: &View) -> BTreeMap<&Name, Slowness> {
    let mut slow_nodes = BTreeMap::new();
    for (_, node, slowness) in iter_reports(view) {
        let worst = slow_nodes.entry(node).or_insert(slowness);
        *worst = slowness.max(*worst);
    }
    slow_nodes
}

/// Tracks each replica apart, so that one gateway's bad link moves no other gateway's volumes.
#[derive(Default)]
pub struct SlowReplicas {
    /// The first and the last time at which each was reported slow.
    periods: BTreeMap<(VolumeId, Name), (Duration, Duration)>,
    is_widespread: bool,
}

impl SlowReplicas {
    pub fn update_periods(&mut self, view: &View, now: Duration) {
        self.periods.retain(|_, &mut (_, end)| now < end + AVOIDANCE_TIME);
        for (record, node, _) in iter_reports(view) {
            let (start, end) =
                self.periods.entry((record.volume.id, node.clone())).or_insert((now, now));
            if now > std::mem::replace(end, now) + MAX_RECOVERY_GAP {
                *start = now;
            }
        }
        self.is_widespread =
            find_slow_nodes(view).len() > view.nodes.len().div_ceil(NODES_PER_REPLACED_NODE);
    }

    pub fn is_replacement_due(
        &self,
        volume: VolumeId,
        node: &Name,
        delay: Duration,
        now: Duration,
    ) -> bool {
        let period = self.periods.get(&(volume, node.clone()));
        !self.is_widespread
            && period.is_some_and(|&(start, end)| end == now && now >= start + delay)
    }

    /// Yields the nodes that were recently slow for at least `delay`.
    pub fn iter_avoided_nodes(&self, delay: Duration) -> impl Iterator<Item = &Name> {
        let periods = self.periods.iter().filter(move |(_, (start, end))| *end >= *start + delay);
        periods.map(|((_, node), _)| node)
    }
}
