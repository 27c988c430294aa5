//! The rebuild of the first volume's record, for the search and for scripted scenarios.

use std::collections::BTreeSet;

use mirrorvol_core::{
    counter::Epoch,
    id::VolumeId,
    lineage::GenerationId,
    message::AdminRequest,
    rebuild::{RebuildInput, RebuildRefusal, rebuild_record},
    record::VolumeRecord,
    store::Store,
};

use crate::{
    cluster::Cluster,
    naming::{HostIndex, NodeIndex, get_node_name},
};

impl<S: Store> Cluster<S> {
    /// Returns what a rebuild derives while every node runs, if the operator gives up `lost_nodes`.
    pub fn derive_record(&self, lost_nodes: &[NodeIndex]) -> Result<VolumeRecord, RebuildRefusal> {
        self.derive_selected_record(lost_nodes, &[])
    }

    /// Like `derive_record`, if the operator also keeps the newest generation of `kept_node`.
    pub fn derive_record_of_node(
        &self,
        lost_nodes: &[NodeIndex],
        kept_node: NodeIndex,
    ) -> Result<VolumeRecord, RebuildRefusal> {
        let summary = &self.get_replica(kept_node, 0).expect("the node has a replica").summary;
        let entries = summary.prepared.iter().chain(summary.lineage.get_last());
        self.derive_selected_record(lost_nodes, &Vec::from_iter(entries.map(|entry| entry.id)))
    }

    /// Like `derive_record`, if the operator also selects `kept_generations`.
    pub fn derive_selected_record(
        &self,
        lost_nodes: &[NodeIndex],
        kept_generations: &[GenerationId],
    ) -> Result<VolumeRecord, RebuildRefusal> {
        let nodes = 0..self.get_node_count();
        let describe_replica = |node| {
            self.get_node(node).expect("the node is running").describe_replica(VolumeId(0)).ok()
        };
        rebuild_record(&RebuildInput {
            record: Some(self.get_record(0)),
            replicas: &Vec::from_iter(nodes.clone().filter_map(describe_replica)),
            answered_nodes: &nodes.map(get_node_name).collect(),
            absent_nodes: &BTreeSet::new(),
            lost_nodes: &lost_nodes.iter().copied().map(get_node_name).collect(),
            kept_generations,
            term: self.continuity.terms.last,
            min_epoch: Default::default(),
        })
    }

    /// Sends the requests that `RebuildRefusal::UnfencedOwner` asks for, from `host`.
    pub fn send_fences(&mut self, host: HostIndex, epoch: Epoch) {
        for node in 0..self.get_node_count() {
            let request = AdminRequest::FenceReplica { volume: VolumeId(0), epoch };
            self.send_admin_request(host, node, request);
        }
    }
}
