//! A fleet for tests: a view, and a model of the owners in which every resync is instantaneous.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mirrorvol_core::{
    block::ChecksumKey,
    counter::{Epoch, Sequence},
    id::{DiskId, Incarnation, InstanceId, Name, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Member, Position},
    message::ReplicaDetails,
    record::{
        AckedPosition, Availability, Branch, Owner, OwnerKind, OwnerReport, REPLICA_COUNT,
        ReplicaReport, ReplicaState, StoredRecord, VolumeRecord,
    },
    replica::{Fence, ReplicaSummary, VolumeDescriptor, VolumeLabel},
    store::space::SpaceReport,
};

use super::{lineage::Answer, placement::Placer, planner::Planner};
use crate::{
    observations::is_quarantined,
    view::{DiskState, GatewayView, NodeProcess, NodeView, View},
};

pub const CAPACITY_BYTES: u64 = 8_000_000_000_000;
const VOLUME_BYTES: u64 = 200_000_000_000;

#[derive(Default)]
pub struct Fleet {
    pub view: View,
    pub now: Duration,
    start_count: u64,
}

impl Fleet {
    pub fn new(rack_count: usize, nodes_per_rack: usize) -> Self {
        let mut fleet = Self::default();
        for rack in 0..rack_count {
            (0..nodes_per_rack).for_each(|index| fleet.add_node(rack, index));
        }
        fleet
    }

    pub fn with_one_volume(rack_count: usize, nodes_per_rack: usize) -> Self {
        let mut fleet = Self::new(rack_count, nodes_per_rack);
        fleet.create_volumes(1);
        fleet
    }

    /// Returns one volume whose only live replica, on `node-0-0`, was ejected.
    pub fn with_only_ejected_replica() -> Self {
        let mut fleet = Self::with_one_volume(3, 1);
        fleet.stop_node("node-0-0");
        fleet.settle_volumes();
        fleet.stop_node("node-1-0");
        fleet.stop_node("node-2-0");
        fleet.start_node("node-0-0");
        fleet
    }

    pub fn add_node(&mut self, rack: usize, index: usize) {
        let name = format!("node-{rack}-{index}");
        let node = NodeView {
            rack: format!("rack-{rack}").parse().unwrap(),
            capacity_bytes: CAPACITY_BYTES,
            space: SpaceReport {
                file_system_id: self.view.nodes.len() as u64,
                size_bytes: CAPACITY_BYTES,
                free_bytes: CAPACITY_BYTES,
                margin_bytes: CAPACITY_BYTES / 20,
                replicas: Vec::new(),
            },
            data_dir: format!("/data/{name}").into(),
            process: None,
            down_since: None,
            is_draining: false,
            is_in_maintenance: false,
            is_removed: false,
        };
        self.view.nodes.insert(name.parse().unwrap(), node);
        self.start_node(&name);
    }

    pub fn edit_node(&mut self, node: &str) -> &mut NodeView {
        self.view.nodes.get_mut(&node.parse().unwrap()).unwrap()
    }

    pub fn start_node(&mut self, node: &str) {
        self.start_count += 1;
        let incarnation = Incarnation(self.start_count);
        let (disk_id, disk_state, address) = (DiskId(1), DiskState::Working, node.into());
        self.edit_node(node).process =
            Some(NodeProcess { disk_id, incarnation, disk_state, address });
    }

    pub fn stop_node(&mut self, node: &str) {
        self.edit_node(node).process = None;
    }

    pub fn set_disk_state(&mut self, node: &str, disk_state: DiskState) {
        self.edit_node(node).process.as_mut().unwrap().disk_state = disk_state;
    }

    pub fn create_volumes(&mut self, volume_count: usize) {
        let first_index = self.view.volumes.len();
        let mut placer = Placer::new(&self.view, 1.0, first_index as u64);
        for index in first_index..first_index + volume_count {
            let name: Name = format!("volume-{index}").parse().unwrap();
            let (id, checksum_key) = (VolumeId(index as u64), ChecksumKey(0));
            let volume = VolumeDescriptor::new(id, VOLUME_BYTES, checksum_key);
            let nodes = placer.place_volume(VOLUME_BYTES).unwrap();
            let mut record = VolumeRecord::new(name.clone(), volume, 2, nodes);
            settle_record(&self.view, &mut record);
            self.view.volumes.insert(name, Arc::new(StoredRecord { revision: 1, record }));
        }
    }

    /// Returns the first volume's record.
    pub fn get_record(&self) -> &VolumeRecord {
        &self.view.volumes.values().next().unwrap().record
    }

    pub fn edit_record(&mut self) -> &mut VolumeRecord {
        &mut Arc::make_mut(self.view.volumes.values_mut().next().unwrap()).record
    }

    /// Makes a live gateway the owner of the first volume.
    pub fn attach_gateway(&mut self) {
        let (name, incarnation): (Name, _) = ("gateway-0".parse().unwrap(), Incarnation(77));
        let gateway = GatewayView { incarnation, ..GatewayView::default() };
        self.view.gateways.insert(name.clone(), gateway);
        let record = self.edit_record();
        record.membership.owner =
            Some(Owner { kind: OwnerKind::Gateway, name, incarnation, id: OwnerId(1) });
        record.membership.acked_position.is_clean_release = false;
    }

    pub fn settle_volumes(&mut self) {
        let mut volumes = std::mem::take(&mut self.view.volumes);
        for stored in volumes.values_mut() {
            settle_record(&self.view, &mut Arc::make_mut(stored).record);
        }
        self.view.volumes = volumes;
    }

    /// Completes each requested scrub on three replicas, without lost blocks.
    pub fn finish_scrubs(&mut self) {
        for stored in self.view.volumes.values_mut() {
            let record = &mut Arc::make_mut(stored).record;
            (record.status.last_scrub.request, record.status.last_scrub.replica_count) =
                (record.specification.scrub_request, 3);
        }
    }

    /// Advances the time, runs one pass, applies its updates and returns their reasons.
    pub fn run_planner(&mut self, planner: &mut Planner, elapsed: Duration) -> Vec<String> {
        self.now += elapsed;
        let mut reasons = Vec::new();
        for update in planner.plan_updates(&self.view, self.now, self.now.as_millis() as u64) {
            let stored = Arc::make_mut(self.view.volumes.get_mut(&update.record.name).unwrap());
            assert_eq!(stored.revision, update.expected_revision, "two updates of one volume");
            for member in stored.record.membership.head.iter().flat_map(|head| &head.members) {
                let is_assigned = update.record.find_assignment(&member.node).is_some();
                assert!(is_assigned || self.view.nodes[&member.node].is_removed, "{update:?}");
            }
            *stored = StoredRecord { revision: stored.revision + 1, record: update.record };
            reasons.extend(update.reasons);
        }
        reasons
    }

    /// Returns the largest relative difference between a node's load and the mean.
    pub fn get_largest_deviation(&self) -> f64 {
        let placer = Placer::new(&self.view, 1.0, 0);
        let nodes = placer.get_candidates();
        let mean_load = nodes.iter().map(|node| node.allocated_bytes as f64).sum::<f64>()
            / nodes.iter().map(|node| node.capacity_bytes as f64).sum::<f64>();
        nodes.iter().map(|node| (node.get_load_with(0) / mean_load - 1.0).abs()).fold(0.0, f64::max)
    }

    /// Returns the answer of a replica of the first volume with the history `lineage`.
    pub fn build_answer(
        &self,
        node: &str,
        lineage: &[Generation],
        sequence: Sequence,
    ) -> (Name, Answer) {
        let (record, node) = (self.get_record(), node.parse().unwrap());
        let mut summary =
            ReplicaSummary { sequence, acked_sequence: sequence, ..ReplicaSummary::default() };
        lineage.iter().for_each(|entry| summary.lineage.append_generation(entry.clone()));
        let details = ReplicaDetails {
            member: find_member(&self.view, &node).unwrap(),
            volume: record.volume,
            label: VolumeLabel::new(record.name.clone(), 2),
            fence: Fence { epoch: record.membership.epoch, owner_id: OwnerId(1) },
            summary,
        };
        (node, Answer::Replica(Box::new(details)))
    }
}

fn find_member(view: &View, node: &Name) -> Option<Member> {
    let NodeProcess { disk_id, incarnation, .. } = *view.find_live_process(node)?;
    Some(Member { node: node.clone(), disk_id, incarnation, instance: InstanceId::default() })
}

/// Does what an owner would: makes the live replicas the members, and records a clean release.
fn settle_record(view: &View, record: &mut VolumeRecord) {
    let usable =
        record.membership.assignments.iter().filter(|entry| !is_quarantined(record, &entry.node));
    let mut usable: Vec<_> = usable
        .filter_map(|entry| Some((find_member(view, &entry.node)?, entry.is_retiring)))
        .collect();
    if usable.iter().filter(|(_, is_retiring)| !is_retiring).count() >= REPLICA_COUNT
        && !record.requires_all_replicas()
    {
        usable.retain(|(_, is_retiring)| !is_retiring);
    }
    let mut members: Vec<_> = usable.into_iter().map(|(member, _)| member).collect();
    members.sort();
    let is_unchanged = record.membership.head.as_ref().is_some_and(|head| head.members == members);
    if members.len() >= record.specification.min_write_replicas && !is_unchanged {
        record.membership.epoch += 1;
        let reason = ChangeReason::OwnerChanged;
        record_clean_release(
            record,
            Generation::new(
                record.membership.head.as_ref(),
                Sequence::ZERO,
                record.membership.epoch,
                members,
                reason,
                0,
            ),
        );
    }
}

fn record_clean_release(record: &mut VolumeRecord, head: Generation) {
    let replicas = head.members.iter().map(|member| ReplicaReport {
        slowness: None,
        node: member.node.clone(),
        state: ReplicaState::InSync,
        incarnation: Some(member.incarnation),
        reason: None,
        progress: None,
        last_generation_number: None,
        last_sequence: None,
        may_have_diverged: false,
        is_mixed: false,
    });
    record.status.report = OwnerReport {
        availability: Availability::Writable,
        replicas: replicas.collect(),
        evidence: None,
    };
    let position = Position { generation: head.id, sequence: head.start_sequence };
    (record.membership.acked_position, record.membership.head) =
        (AckedPosition { position, is_clean_release: true }, Some(head));
}

/// After 10 common writes, two replicas took 20 more. The third was promoted and took 5 others.
pub struct Divergence {
    pub fleet: Fleet,
    pub answers: BTreeMap<Name, Answer>,
}

impl Divergence {
    pub fn new() -> Self {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let record = fleet.edit_record();
        let first = record.membership.head.clone().unwrap();
        let (old_members, new_members) = (first.members[..2].to_vec(), first.members[2..].to_vec());
        let old = Generation::new(
            Some(&first),
            Sequence(10),
            Epoch(2),
            old_members,
            ChangeReason::MemberRemoved,
            0,
        );
        let forced = Generation::new(
            Some(&first),
            Sequence(10),
            Epoch(3),
            new_members,
            ChangeReason::Forced,
            0,
        );
        (record.membership.epoch, record.membership.last_forced_epoch) = (Epoch(3), Epoch(3));
        record_clean_release(record, forced.clone());
        let mut answers = BTreeMap::from([fleet.build_answer(
            "node-2-0",
            &[first.clone(), forced],
            Sequence(15),
        )]);
        for node in ["node-0-0", "node-1-0"] {
            let (node, mut answer) =
                fleet.build_answer(node, &[first.clone(), old.clone()], Sequence(30));
            let summary = &mut answer.edit_details().summary;
            summary.is_quarantined = true;
            fleet
                .edit_record()
                .membership
                .quarantined
                .push(Branch::from_summary(node.clone(), summary));
            answers.insert(node, answer);
        }
        Self { fleet, answers }
    }

    pub fn edit_details(&mut self, node: &str) -> &mut ReplicaDetails {
        self.answers.get_mut(&node.parse().unwrap()).unwrap().edit_details()
    }
}

impl Answer {
    pub fn edit_details(&mut self) -> &mut ReplicaDetails {
        let Self::Replica(details) = self else { panic!("{self:?} has no replica") };
        details
    }
}
