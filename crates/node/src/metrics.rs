//! The node's metrics. They are read from the driver's snapshot at each scrape.

use std::{fmt, sync::Arc};

use mirrorvol_metadata::Client;
use mirrorvol_storage::{DiskTraffic, FileTraffic};
use mirrorvol_telemetry::encode_write_stages;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{
        MetricType,
        counter::{ConstCounter, Counter},
        gauge::ConstGauge,
    },
    registry::Registry,
};

use crate::{
    status::{Snapshot, Status},
    write_stages::WriteStages,
};

pub(crate) fn build_registry(
    status: &Arc<Status>,
    resync_received_bytes: &Counter,
    client: &Client,
) -> Registry {
    let mut registry = Registry::with_prefix("mirrorvol");
    let help = "Frame bytes of the resync requests and replies received from other nodes";
    registry.register("resync_received_bytes", help, resync_received_bytes.clone());
    let collector = StatusCollector { status: status.clone() };
    registry.register_collector(Box::new(collector));
    client.register_metrics(&mut registry);
    registry
}

#[derive(Debug)]
struct StatusCollector {
    status: Arc<Status>,
}

/// A metric's name, help text and value.
type Sample = (&'static str, &'static str, u64);

#[rustfmt::skip]
fn list_counters(Snapshot { node, engine, .. }: &Snapshot) -> Vec<Sample> {
    vec![
        ("node_writes", "Writes received from owners", node.write_count),
        ("node_written_bytes", "Data bytes of those writes", node.written_bytes),
        ("node_refused_writes", "Parts of writes that were refused for lack of space", node.refused_write_count),
        ("node_reads", "Reads served to owners", node.read_count),
        ("node_read_bytes", "Data bytes of those reads", node.read_bytes),
        ("corrupt_blocks", "Blocks that did not match their checksums", node.corrupt_block_count),
        ("resync_copied_bytes", "Block bytes that resyncs installed", node.resync_copied_bytes),
        ("resyncs_finished", "Resyncs that this node finished as the target", node.finished_resync_count),
        ("bitmap_audit_mismatch", "Blocks that differed in a region which both bitmaps called clean", node.bitmap_audit_mismatch_count),
        ("storage_commits", "Log commits", engine.commit_count),
        ("storage_committed_bytes", "Bytes written to the log", engine.committed_bytes),
        ("storage_checkpoints", "Checkpoints", engine.checkpoint_count),
        ("storage_applied_bytes", "Bytes written to images", engine.applied_bytes),
        ("storage_invalid_pages", "Pages of checksums or digests that were unreadable or did not match their digests", engine.invalid_page_count),
        ("storage_read_errors", "Failed disk reads", engine.read_error_count),
    ]
}

#[rustfmt::skip]
fn list_gauges(snapshot: &Snapshot, is_disk_healthy: bool) -> Vec<Sample> {
    let Snapshot { node, engine, space, replica_count, connection_count, .. } = snapshot;
    vec![
        ("node_replicas", "Replicas on this node", *replica_count as u64),
        ("node_connections", "Accepted connections", *connection_count as u64),
        ("node_disk_healthy", "1 unless the disk is in recovery, failed or hung", is_disk_healthy.into()),
        ("node_disk_full", "1 if the node refuses writes that allocate blocks", snapshot.is_full().into()),
        ("node_disk_size_bytes", "The size of the file system", space.size_bytes),
        ("node_disk_available_bytes", "Its free space", space.free_bytes),
        ("node_disk_used_bytes", "Its used space", space.get_used_bytes()),
        ("node_disk_margin_bytes", "The free space in which no block is allocated", space.margin_bytes),
        ("resyncs_active", "Resyncs that this node is receiving", node.active_resync_count),
        ("resyncs_queued", "Resyncs that receive new writes and wait to copy", node.queued_resync_count),
        ("resync_remaining_bytes", "The estimated bytes that resyncs to this node have yet to copy", node.remaining_resync_bytes),
        ("background_rate_limit_bytes_per_second", "The present limit on background I/O", node.background_bytes_per_second),
        ("resync_throttled", "1 while the foreground latency holds a resync or an export below 8 MiB/s", node.is_resync_throttled.into()),
        ("storage_log_size_bytes", "The size of the log", engine.log_bytes),
        ("storage_log_used_bytes", "Log space that no checkpoint has freed yet", engine.log_used_bytes),
        ("storage_table_backlog_bytes", "Memory of the checksums that are not yet in their table files", engine.table_backlog_bytes),
        ("storage_overlay_bytes", "Memory of the blocks that are not yet in their images", engine.overlay_used_bytes),
    ]
}

#[rustfmt::skip]
fn list_file_counters(traffic: &FileTraffic) -> [Sample; 5] {
    [
        ("storage_file_written_bytes", "Bytes written, by kind of file", traffic.written_bytes),
        ("storage_file_writes", "Contiguous writes, by kind of file", traffic.write_count),
        ("storage_file_read_bytes", "Bytes read, also from the page cache, by kind of file", traffic.read_bytes),
        ("storage_file_reads", "Contiguous reads, by kind of file", traffic.read_count),
        ("storage_file_syncs", "Syncs and durable writes, by kind of file", traffic.sync_count),
    ]
}

fn encode_traffic(encoder: &mut DescriptorEncoder, traffic: &DiskTraffic) -> fmt::Result {
    let descriptors = list_file_counters(&FileTraffic::default());
    for (index, (name, help, _)) in descriptors.into_iter().enumerate() {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (kind, traffic) in traffic.iterate_file_kinds() {
            let (_, _, value) = list_file_counters(traffic)[index];
            ConstCounter::new(value).encode(family.encode_family(&[("file", kind)])?)?;
        }
    }
    Ok(())
}

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let snapshot = self.status.get_snapshot();
        let WriteStages { node_queue, commit, device } = snapshot.write_stages;
        let stages = [("node_queue", node_queue), ("commit", commit), ("device", device)];
        encode_write_stages(&mut encoder, &stages)?;
        encode_traffic(&mut encoder, &snapshot.engine.traffic)?;
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        for (name, help, value) in list_counters(&snapshot) {
            encode_metric(name, help, &ConstCounter::new(value))?;
        }
        let gauges = list_gauges(&snapshot, self.status.find_disk_error().is_none());
        let mut gauges = gauges.into_iter();
        gauges
            .try_for_each(|(name, help, value)| encode_metric(name, help, &ConstGauge::new(value)))
    }
}
