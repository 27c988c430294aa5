//! The choice of nodes for new replicas.
//!
//! A replica goes to the least loaded node outside the racks that its volume already uses. Load is
//! allocated bytes over capacity. Each node's rank includes a random fraction of one replica,
//! drawn anew whenever its load changes. Without it, equally loaded nodes would be taken in the
//! same order every round, and each node would share all its volumes with the same two peers.
//!
//! A node must also have the real free space for the replica's data, after the copies that are
//! already assigned to its file system. A registration does not show that a node can be reached, so
//! one that has failed to answer is the last choice.

use std::collections::{BTreeSet, HashMap, HashSet};

use mirrorvol_core::{
    block::BLOCK_LENGTH,
    id::Name,
    record::{REPLICA_COUNT, VolumeRecord},
    replica::compute_image_bytes,
    store::space::SpaceThreshold,
};

use crate::{
    reachability::list_unreachable_nodes,
    space::{get_missing_bytes, get_volume_bytes},
    view::{NodeView, View},
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PlacementError {
    #[error(
        "a volume needs nodes in {REPLICA_COUNT} racks, but only {rack_count} racks have a node \
         that is up, has free space and is not draining or in maintenance; see `mirrorvol node list`"
    )]
    TooFewRacks { rack_count: usize },
    #[error(
        "fewer than {REPLICA_COUNT} racks have a node with room for {size_bytes} more bytes within \
         the overcommit limit of {overcommit_ratio} times its capacity; add nodes, delete volumes \
         or raise the controller's policy.overcommit_ratio"
    )]
    Overcommitted { size_bytes: u64, overcommit_ratio: f64 },
    #[error(
        "fewer than {REPLICA_COUNT} racks have a node with enough free space for a new replica; \
         see `mirrorvol node list`, then add nodes, or delete or trim volumes"
    )]
    NoSpace,
    #[error(
        "the volume would need image files of {image_bytes} bytes, but the maximum file size on \
         {node} is {max_file_bytes} bytes; add nodes whose data_dir is on XFS or ext4 with 4 KiB \
         blocks, and run `mirrorvol node drain {node}`"
    )]
    ImageTooLarge { node: Name, image_bytes: u64, max_file_bytes: u64 },
}

/// Fails if the image of `record` exceeds the maximum file size of an assigned node, even one that is down.
pub fn check_file_size_limits(view: &View, record: &VolumeRecord) -> Result<(), PlacementError> {
    let image_bytes = record.volume.get_image_bytes();
    for node in record.membership.assignments.iter().map(|entry| &entry.node) {
        if let Some(&max_file_bytes) = view.max_file_bytes.get(node)
            && image_bytes > max_file_bytes
        {
            return Err(PlacementError::ImageTooLarge {
                node: node.clone(),
                image_bytes,
                max_file_bytes,
            });
        }
    }
    Ok(())
}

/// Returns a node that keeps its replica of `record`, and would pass `overcommit_ratio` if the volume
/// grew by `added_bytes`. A node that is down, draining or in maintenance counts too.
pub fn find_overcommitted_node<'a>(
    view: &View,
    record: &'a VolumeRecord,
    added_bytes: u64,
    overcommit_ratio: f64,
) -> Option<&'a Name> {
    let is_staying = |record: &VolumeRecord, node: &Name| {
        record.find_assignment(node).is_some_and(|entry| !entry.is_retiring)
    };
    let is_overcommitted = |node: &Name| {
        let records = view.volumes.values().map(|stored| &stored.record);
        let sizes = records.filter(|it| is_staying(it, node)).map(|it| it.volume.size_bytes);
        let allocated_bytes = sizes.sum::<u64>() + added_bytes;
        let capacity_bytes = view.nodes.get(node).map_or(0, |node| node.capacity_bytes);
        capacity_bytes > 0 && allocated_bytes as f64 / capacity_bytes as f64 > overcommit_ratio
    };
    let mut nodes = record.membership.assignments.iter().map(|entry| &entry.node);
    nodes.find(|node| added_bytes > 0 && is_staying(record, node) && is_overcommitted(node))
}

#[derive(Clone, Copy, Debug)]
pub struct ReplicaSize {
    pub size_bytes: u64,
    /// The space that a copy needs now.
    pub used_bytes: u64,
    /// The length of the image file, which includes the snapshot area.
    pub image_bytes: u64,
}

impl ReplicaSize {
    pub fn from_record(view: &View, record: &VolumeRecord) -> Self {
        Self {
            size_bytes: record.volume.size_bytes,
            used_bytes: get_volume_bytes(view, record),
            image_bytes: record.volume.get_image_bytes(),
        }
    }
}

/// A node that accepts replicas.
#[derive(Debug)]
pub struct Candidate {
    pub name: Name,
    pub rack: Name,
    pub capacity_bytes: u64,
    /// Excludes retiring replicas.
    pub allocated_bytes: u64,
    rank: Rank,
    free_bytes: u64,
    margin_bytes: u64,
    file_system_id: u64,
    max_file_bytes: u64,
}

impl Candidate {
    pub fn get_load_with(&self, added_bytes: u64) -> f64 {
        (self.allocated_bytes + added_bytes) as f64 / self.capacity_bytes as f64
    }
}

/// The bits of a non-negative `f64`, which sort like its value, and a candidate's index.
type Rank = (u64, usize);

pub struct Placer {
    candidates: Vec<Candidate>,
    indexes: HashMap<Name, usize>,
    racks: HashMap<Name, BTreeSet<Rank>>,
    /// The lowest rank of each rack.
    rack_order: BTreeSet<Rank>,
    /// The space that assigned copies have yet to allocate, by file system id.
    pending_bytes: HashMap<u64, u64>,
    mean_replica_bytes: u64,
    overcommit_ratio: f64,
    random: fastrand::Rng,
    unreachable_nodes: HashSet<Name>,
    /// Has the running nodes in maintenance, if there are any.
    maintenance_placer: Option<Box<Self>>,
}

impl Placer {
    pub fn new(view: &View, overcommit_ratio: f64, seed: u64) -> Self {
        let is_in_maintenance =
            |node: &NodeView| node.is_in_maintenance && node.accepts_urgent_replicas();
        let maintenance_placer =
            view.nodes.values().any(is_in_maintenance).then(|| {
                Box::new(Self::from_nodes(view, is_in_maintenance, overcommit_ratio, seed))
            });
        let placer = Self::from_nodes(view, NodeView::accepts_replicas, overcommit_ratio, seed);
        Self { maintenance_placer, ..placer }
    }

    fn from_nodes(
        view: &View,
        is_candidate: fn(&NodeView) -> bool,
        overcommit_ratio: f64,
        seed: u64,
    ) -> Self {
        let nodes = view.nodes.iter();
        let nodes = nodes.filter(|(_, node)| is_candidate(node) && node.capacity_bytes > 0);
        let candidates = nodes.map(|(name, node)| Candidate {
            name: name.clone(),
            rack: node.rack.clone(),
            capacity_bytes: node.capacity_bytes,
            allocated_bytes: 0,
            rank: Rank::default(),
            free_bytes: node.space.free_bytes,
            margin_bytes: node.space.margin_bytes,
            file_system_id: node.space.file_system_id,
            max_file_bytes: view.max_file_bytes.get(name).copied().unwrap_or(u64::MAX),
        });
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort_by(|first, second| first.name.cmp(&second.name));
        let indexes: HashMap<_, _> =
            candidates.iter().map(|entry| entry.name.clone()).zip(0..).collect();
        let (mut total_bytes, mut pending_bytes) = (0, HashMap::new());
        for record in view.volumes.values().map(|stored| &stored.record) {
            total_bytes += record.volume.size_bytes;
            for assignment in
                record.membership.assignments.iter().filter(|entry| !entry.is_retiring)
            {
                if let Some(&index) = indexes.get(&assignment.node) {
                    candidates[index].allocated_bytes += record.volume.size_bytes;
                }
                if view.find_live_process(&assignment.node).is_some() {
                    let file_system_id = view.nodes[&assignment.node].space.file_system_id;
                    *pending_bytes.entry(file_system_id).or_default() +=
                        get_missing_bytes(view, record, &assignment.node);
                }
            }
        }
        let mut placer = Self {
            candidates,
            indexes,
            racks: HashMap::new(),
            rack_order: BTreeSet::new(),
            pending_bytes,
            mean_replica_bytes: total_bytes / view.volumes.len().max(1) as u64,
            overcommit_ratio,
            random: fastrand::Rng::with_seed(seed),
            unreachable_nodes: list_unreachable_nodes(view),
            maintenance_placer: None,
        };
        for index in 0..placer.candidates.len() {
            placer.candidates[index].rank.1 = index;
            placer.rank_candidate(index, placer.mean_replica_bytes.max(1));
        }
        placer
    }

    /// Returns the last choice for a replica that writes need.
    pub fn get_maintenance_placer(&mut self) -> Option<&mut Self> {
        self.maintenance_placer.as_deref_mut()
    }

    pub fn get_unreachable_nodes(&self) -> &HashSet<Name> {
        &self.unreachable_nodes
    }

    pub fn get_candidates(&self) -> &[Candidate] {
        &self.candidates
    }

    pub fn find_candidate(&self, node: &Name) -> Option<&Candidate> {
        self.indexes.get(node).map(|&index| &self.candidates[index])
    }

    pub fn get_mean_replica_bytes(&self) -> u64 {
        self.mean_replica_bytes
    }

    pub fn has_capacity(&self, candidate: &Candidate, size_bytes: u64) -> bool {
        candidate.get_load_with(size_bytes) <= self.overcommit_ratio
    }

    fn has_room(&self, candidate: &Candidate, used_bytes: u64, threshold: SpaceThreshold) -> bool {
        let required_bytes = threshold.to_bytes(candidate.margin_bytes) + used_bytes;
        candidate.free_bytes.checked_sub(required_bytes).is_some_and(|spare_bytes| {
            self.pending_bytes.get(&candidate.file_system_id).is_none_or(|&it| it <= spare_bytes)
        })
    }

    pub fn has_any_room(&self, threshold: SpaceThreshold) -> bool {
        self.candidates.iter().any(|candidate| self.has_room(candidate, 0, threshold))
    }

    /// Like `find_node_above`, for a replica that a volume needs. A nearly full node is a late
    /// choice, and an unreachable one the last.
    pub fn find_node(
        &self,
        size: ReplicaSize,
        racks: &[&Name],
        is_allowed: impl Fn(&Name) -> bool,
    ) -> Option<&Candidate> {
        let find_among = |is_unreachable| {
            let is_selected = |node: &Name| {
                self.unreachable_nodes.contains(node) == is_unreachable && is_allowed(node)
            };
            let thresholds = [SpaceThreshold::Preferred, SpaceThreshold::NewReplica];
            thresholds.into_iter().find_map(|it| self.find_node_above(size, it, racks, is_selected))
        };
        find_among(false)
            .or_else(|| (!self.unreachable_nodes.is_empty()).then(|| find_among(true))?)
    }

    /// Returns the best node outside `racks` that `is_allowed`, and stays above `threshold` with
    /// a further replica of `size`.
    pub fn find_node_above(
        &self,
        size: ReplicaSize,
        threshold: SpaceThreshold,
        racks: &[&Name],
        is_allowed: impl Fn(&Name) -> bool,
    ) -> Option<&Candidate> {
        let mut best: Option<&Candidate> = None;
        for &rack_rank in &self.rack_order {
            if best.is_some_and(|best| best.rank < rack_rank) {
                break;
            }
            let rack = &self.candidates[rack_rank.1].rack;
            if racks.contains(&rack) {
                continue;
            }
            let mut nodes = self.racks[rack].iter().map(|rank| &self.candidates[rank.1]);
            let found = nodes.find(|node| {
                self.has_room(node, size.used_bytes, threshold)
                    && self.has_capacity(node, size.size_bytes)
                    && size.image_bytes <= node.max_file_bytes
                    && is_allowed(&node.name)
            });
            best = best.into_iter().chain(found).min_by_key(|node| node.rank);
        }
        best
    }

    pub fn add_replica(&mut self, node: &Name, size: ReplicaSize) {
        let index = self.indexes[node];
        let candidate = &mut self.candidates[index];
        candidate.allocated_bytes += size.size_bytes;
        *self.pending_bytes.entry(candidate.file_system_id).or_default() += size.used_bytes;
        self.rank_candidate(index, size.size_bytes);
    }

    pub fn remove_replica(&mut self, node: &Name, size_bytes: u64) {
        let index = self.indexes[node];
        self.candidates[index].allocated_bytes -= size_bytes;
        self.rank_candidate(index, size_bytes);
    }

    /// Chooses one node in each of `REPLICA_COUNT` racks, sorted by name.
    pub fn place_volume(&mut self, size_bytes: u64) -> Result<Vec<Name>, PlacementError> {
        self.place_image(size_bytes, compute_image_bytes(size_bytes.div_ceil(BLOCK_LENGTH)))
    }

    /// Like `place_volume`, for image files of `image_bytes`.
    pub fn place_image(
        &mut self,
        size_bytes: u64,
        image_bytes: u64,
    ) -> Result<Vec<Name>, PlacementError> {
        if self.racks.len() < REPLICA_COUNT {
            return Err(PlacementError::TooFewRacks { rack_count: self.racks.len() });
        }
        let (mut nodes, mut racks) = (Vec::new(), Vec::new());
        let size = ReplicaSize { size_bytes, used_bytes: 0, image_bytes };
        for _ in 0..REPLICA_COUNT {
            let found = self.find_node(size, &racks, |_| true);
            let found = found.ok_or_else(|| self.explain_refusal(size, &racks))?;
            nodes.push(found.name.clone());
            racks.push(&found.rack);
        }
        nodes.iter().for_each(|node| self.add_replica(node, size));
        nodes.sort();
        Ok(nodes)
    }

    fn explain_refusal(&self, size: ReplicaSize, racks: &[&Name]) -> PlacementError {
        let ReplicaSize { size_bytes, image_bytes, .. } = size;
        let mut others = self.candidates.iter().filter(|node| !racks.contains(&&node.rack));
        let limited_node = others
            .clone()
            .find(|node| image_bytes > node.max_file_bytes && self.has_capacity(node, size_bytes));
        if let Some(&Candidate { ref name, max_file_bytes, .. }) = limited_node {
            PlacementError::ImageTooLarge { node: name.clone(), image_bytes, max_file_bytes }
        } else if others.any(|node| self.has_room(node, 0, SpaceThreshold::NewReplica)) {
            PlacementError::Overcommitted { size_bytes, overcommit_ratio: self.overcommit_ratio }
        } else {
            PlacementError::NoSpace
        }
    }

    fn rank_candidate(&mut self, index: usize, replica_bytes: u64) {
        let candidate = &mut self.candidates[index];
        let rack = self.racks.entry(candidate.rack.clone()).or_default();
        if let Some(lowest) = rack.first() {
            self.rack_order.remove(lowest);
        }
        rack.remove(&candidate.rank);
        let jitter = self.random.f64() * replica_bytes as f64 / candidate.capacity_bytes as f64;
        candidate.rank = ((candidate.get_load_with(0) + jitter).to_bits(), index);
        rack.insert(candidate.rank);
        self.rack_order.extend(rack.first());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{CAPACITY_BYTES, Fleet};

    #[test]
    fn allocation_follows_capacity() {
        let mut fleet = Fleet::new(10, 10);
        for (name, node) in &mut fleet.view.nodes {
            node.capacity_bytes *= if name.as_str().ends_with(['0', '1', '2']) { 3 } else { 1 };
        }
        fleet.create_volumes(1066);
        assert!(fleet.get_largest_deviation() < 0.1, "{}", fleet.get_largest_deviation());
    }

    #[test]
    fn volumes_created_one_by_one_are_balanced() {
        let mut fleet = Fleet::new(5, 4);
        (0..133).for_each(|_| fleet.create_volumes(1));
        assert!(fleet.get_largest_deviation() < 0.1, "{}", fleet.get_largest_deviation());
    }

    #[test]
    fn placement_skips_a_node_whose_maximum_file_size_is_too_small() {
        let mut view = Fleet::new(4, 1).view;
        let limited_node: Name = "node-0-0".parse().unwrap();
        view.max_file_bytes.insert(limited_node.clone(), 2 * BLOCK_LENGTH + 1024);
        let mut placer = Placer::new(&view, 1.0, 0);
        for _ in 0..4 {
            assert!(!placer.place_volume(BLOCK_LENGTH + 512).unwrap().contains(&limited_node));
        }
        assert!(placer.place_volume(BLOCK_LENGTH).unwrap().contains(&limited_node));
    }

    #[test]
    fn two_racks_are_refused() {
        let mut fleet = Fleet::new(3, 1);
        fleet.stop_node("node-2-0");
        let result = Placer::new(&fleet.view, 1.0, 0).place_volume(1);
        assert_eq!(result, Err(PlacementError::TooFewRacks { rack_count: 2 }));
    }

    #[test]
    fn placement_stops_at_the_overcommit_limit() {
        let mut placer = Placer::new(&Fleet::new(3, 2).view, 2.0, 0);
        for _ in 0..4 {
            placer.place_volume(CAPACITY_BYTES).unwrap();
        }
        assert!(matches!(placer.place_volume(512), Err(PlacementError::Overcommitted { .. })));
    }
}
