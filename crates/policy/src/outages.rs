//! For how long replicas have been unusable, and which nodes are returning from their rack's outage.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use mirrorvol_core::id::{Incarnation, Name, VolumeId};

use crate::view::View;

/// A replica that is usable for less than this between two outages has not recovered.
const MAX_RECOVERY_GAP: Duration = Duration::from_mins(1);
/// Fewer outages are restarts, not flapping.
const MIN_FLAP_COUNT: usize = 3;
/// The nodes of a rack start within this time of each other.
const RACK_START_PERIOD: Duration = Duration::from_mins(2);
/// What a returning node takes in each `RETURNING_NODE_INTERVAL`. It copies as many at a time.
const MAX_RETURNING_NODE_ASSIGNMENTS: usize = 4;
const RETURNING_NODE_INTERVAL: Duration = Duration::from_secs(3);

/// Consecutive outages of one replica, without a recovery between them.
#[derive(Clone, Copy)]
struct OutageSeries {
    /// Counts only the start of a long outage, which has its own delay if its rack is down.
    duration: Duration,
    /// `None` while the replica is usable.
    current_start: Option<Duration>,
    last_unusable_time: Duration,
    outage_count: usize,
}

pub struct ReplicaOutages {
    replacement_delay: Duration,
    series: HashMap<(VolumeId, Name), OutageSeries>,
}

impl ReplicaOutages {
    pub fn new(replacement_delay: Duration) -> Self {
        Self { replacement_delay, series: HashMap::new() }
    }

    pub fn update_series(&mut self, unusable: HashSet<(VolumeId, Name)>, now: Duration) {
        let recovery_gap = MAX_RECOVERY_GAP.min(self.replacement_delay / 2);
        self.series.retain(|key, series| {
            let is_unusable = unusable.contains(key);
            let has_continued = is_unusable && series.current_start.is_some();
            series.current_start.take_if(|_| !is_unusable);
            has_continued || now < series.last_unusable_time + recovery_gap
        });
        for key in unusable {
            let series = self.series.entry(key).or_insert(OutageSeries {
                duration: Duration::ZERO,
                current_start: None,
                last_unusable_time: now,
                outage_count: 0,
            });
            series.outage_count += usize::from(series.current_start.is_none());
            let counted_end = *series.current_start.get_or_insert(now) + recovery_gap;
            series.duration += now.min(counted_end).saturating_sub(series.last_unusable_time);
            series.last_unusable_time = now;
        }
    }

    /// Returns since when the replica has been unable to take writes.
    pub fn find_outage_start(&self, key: &(VolumeId, Name)) -> Option<Duration> {
        self.series.get(key)?.current_start
    }

    /// Returns whether the replica has kept failing for the replacement delay.
    pub fn is_flapping(&self, key: &(VolumeId, Name)) -> bool {
        self.series.get(key).is_some_and(|series| {
            series.outage_count >= MIN_FLAP_COUNT && series.duration >= self.replacement_delay
        })
    }
}

/// Keeps the first node that returns in a rack from taking the replicas of all that follow it.
#[derive(Default)]
pub struct ReturningNodes {
    /// Each node's last process, and when it registered, unless that preceded the first pass.
    registrations: HashMap<Name, (Option<Incarnation>, Option<Duration>)>,
    /// For each returning node, the start of its interval and the assignments in that.
    intervals: HashMap<Name, (Duration, usize)>,
}

impl ReturningNodes {
    pub fn update_nodes(&mut self, view: &View, now: Duration) {
        let nodes = || view.nodes.iter().filter(|(_, node)| !node.is_removed);
        let incomplete_racks: HashSet<_> = nodes()
            .filter(|(_, node)| node.process.is_none())
            .map(|(_, node)| &node.rack)
            .collect();
        let previous_intervals = std::mem::take(&mut self.intervals);
        for (name, node) in nodes() {
            let incarnation = node.process.as_ref().map(|process| process.incarnation);
            let registration =
                self.registrations.entry(name.clone()).or_insert((incarnation, None));
            if registration.0 != incarnation {
                *registration = (incarnation, incarnation.map(|_| now));
            }
            if registration.1.is_some_and(|time| now < time + RACK_START_PERIOD)
                && incomplete_racks.contains(&node.rack)
            {
                let interval = previous_intervals.get(name).copied();
                let interval = interval.filter(|(start, _)| now < *start + RETURNING_NODE_INTERVAL);
                self.intervals.insert(name.clone(), interval.unwrap_or((now, 0)));
            }
        }
    }

    pub fn accepts_replica(&self, node: &Name) -> bool {
        self.intervals.get(node).is_none_or(|&(_, count)| count < MAX_RETURNING_NODE_ASSIGNMENTS)
    }

    pub fn add_replica(&mut self, node: &Name) {
        self.intervals.get_mut(node).into_iter().for_each(|(_, count)| *count += 1);
    }
}
