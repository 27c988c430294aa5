//! Chooses the replica on which a snapshot's query begins.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::{id::Name, lineage::Generation, record::VolumeRecord};
use tokio::time::Instant;

/// After a node's failure, one query in each such period tries it again.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

pub struct ReplicaSelector {
    query_count: usize,
    /// The failed nodes, with the time of their next probe.
    probe_times: BTreeMap<Name, Instant>,
}

impl ReplicaSelector {
    /// `first_index` spreads the readers that send few queries.
    pub fn new(first_index: usize) -> Self {
        Self { query_count: first_index, probe_times: BTreeMap::new() }
    }

    /// Returns an index in `record.assignments`. The members of `head` take turns, because another
    /// replica may be dead, lack the snapshot or have other maps.
    pub fn select_index(
        &mut self,
        record: &VolumeRecord,
        head: Option<&Generation>,
        now: Instant,
    ) -> usize {
        let count = record.membership.assignments.len().max(1);
        let rank_index = |&index: &usize| {
            let node = &record.membership.assignments.get(index)?.node;
            let is_member = head.is_some_and(|head| head.find_member(node).is_some());
            Some((self.probe_times.get(node).is_some_and(|&time| now < time), !is_member))
        };
        let rotation = (self.query_count..self.query_count + count).map(|index| index % count);
        let index = rotation.min_by_key(rank_index).unwrap_or(0);
        self.query_count = index + 1;
        let node = record.membership.assignments.get(index).map(|assignment| &assignment.node);
        if let Some(time) = node.and_then(|node| self.probe_times.get_mut(node)) {
            *time = now + PROBE_INTERVAL;
        }
        index
    }

    pub fn record_failure(&mut self, node: &Name, now: Instant) {
        self.probe_times.insert(node.clone(), now + PROBE_INTERVAL);
    }

    pub fn record_success(&mut self, node: &Name) {
        self.probe_times.remove(node);
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{block::ChecksumKey, id::VolumeId, replica::VolumeDescriptor};

    use super::*;

    #[test]
    fn failed_node_gets_one_query_in_each_interval_until_it_answers() {
        let nodes: [Name; 3] = ["a", "b", "c"].map(|name| name.parse().unwrap());
        let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
        let record = VolumeRecord::new("disk".parse().unwrap(), volume, 2, nodes.clone());
        let (mut selector, start_time) = (ReplicaSelector::new(0), Instant::now());
        let count_queries = |selector: &mut ReplicaSelector, now| {
            let mut counts = [0; 3];
            (0..12).for_each(|_| counts[selector.select_index(&record, None, now)] += 1);
            counts
        };
        assert_eq!(count_queries(&mut selector, start_time), [4, 4, 4]);
        selector.record_failure(&nodes[1], start_time);
        assert_eq!(count_queries(&mut selector, start_time), [6, 0, 6]);
        assert_eq!(count_queries(&mut selector, start_time + PROBE_INTERVAL)[1], 1);
        selector.record_success(&nodes[1]);
        assert_eq!(count_queries(&mut selector, start_time + PROBE_INTERVAL), [4, 4, 4]);
    }
}
