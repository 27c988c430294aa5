//! Logs and counts what happens to owned volumes, and stores the notable part in etcd's history.

use mirrorvol_core::{
    classification::Verdict,
    coordinator::{CloseReason, Event},
    health::HealthEvent,
    id::{Name, join_names},
    lineage::Generation,
    record::Availability,
};
use mirrorvol_metadata::{Client, EventLevel};
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};

use crate::VolumeStatus;

pub struct EventReporter {
    source: Name,
    metadata: Client,
    events: Family<[(&'static str, &'static str); 1], Counter>,
    generation_changes: Family<[(&'static str, String); 1], Counter>,
}

struct Report {
    kind: &'static str,
    /// `None` keeps a routine event out of the history.
    level: Option<EventLevel>,
    node: Option<Name>,
    message: String,
}

impl EventReporter {
    pub fn new(source: Name, metadata: Client, registry: &mut Registry) -> Self {
        let (events, generation_changes) = (Family::default(), Family::default());
        registry.register("volume_events", "Events of owned volumes", events.clone());
        let help = "Generations that this process committed";
        registry.register("generation_changes", help, generation_changes.clone());
        Self { source, metadata, events, generation_changes }
    }

    pub fn report_event(&self, volume: &Name, event: Event) {
        if let Event::GenerationCommitted(generation) = &event {
            let reason = generation.reason.to_string().replace(' ', "_");
            self.generation_changes.get_or_create(&[("reason", reason)]).inc();
            // Its only disk is otherwise the only trace of this generation.
            if generation.members.len() == 1 {
                let metadata = self.metadata.clone();
                tokio::spawn(async move { metadata.request_witness_advance().await });
            }
        }
        let count = match event {
            Event::CorruptionFound { blocks, .. } | Event::BlockRepaired { blocks } => {
                blocks.get_count()
            }
            _ => 1,
        };
        let report = describe_event(event);
        // The metric counts blocks, and `publish_report` adds only one.
        self.events.get_or_create(&[("kind", report.kind)]).inc_by(count - 1);
        self.publish_report(Some(volume), report);
    }

    pub fn report_status_change(&self, previous: &VolumeStatus, current: &VolumeStatus) {
        if let Some(report) = describe_status_change(previous, current) {
            self.publish_report(Some(&current.record.name), report);
        }
    }

    pub fn report_node_event(&self, event: HealthEvent) {
        let (kind, level, message, node) = match event {
            HealthEvent::BecameSlow(node, slowness) => {
                ("node_slow", EventLevel::Warning, format!("{node} is slow: {slowness}"), node)
            }
            // Each volume reports its own ejection.
            HealthEvent::Stalled(_) | HealthEvent::Resumed(_) => return,
            HealthEvent::Recovered(node) => {
                ("node_recovered", EventLevel::Info, format!("{node} is no longer slow"), node)
            }
        };
        self.publish_report(None, Report { kind, level: Some(level), node: Some(node), message });
    }

    fn publish_report(&self, name: Option<&Name>, report: Report) {
        let volume = name.map(tracing::field::display);
        let Report { kind, level, node, message } = report;
        self.events.get_or_create(&[("kind", kind)]).inc();
        match level {
            None | Some(EventLevel::Info) => tracing::info!(volume, kind, "{message}"),
            Some(EventLevel::Warning) => tracing::warn!(volume, kind, "{message}"),
            Some(EventLevel::Error) => tracing::error!(volume, kind, "{message}"),
        }
        let Some(level) = level else { return };

        let mut event = mirrorvol_metadata::Event::new(level, self.source.clone(), message);
        (event.volume, event.node) = (name.cloned(), node);
        self.metadata.publish_event(event);
    }
}

fn describe_event(event: Event) -> Report {
    use EventLevel::{Error, Info, Warning};
    let (kind, level, message, node) = match event {
        Event::GenerationCommitted(generation) => {
            let level = if generation.is_forced() { Warning } else { Info };
            ("generation_committed", Some(level), describe_generation(&generation), None)
        }
        Event::Classified { node, verdict } => {
            let (kind, level) = match verdict {
                Verdict::Diverged(_) => ("replica_quarantined", Some(Error)),
                _ => ("replica_classified", None),
            };
            (kind, level, format!("classified the replica on {node}: {verdict}"), Some(node))
        }
        Event::Ejected { node, cause } => {
            let message = format!("ejected the replica on {node}: {cause}");
            ("replica_ejected", Some(Warning), message, Some(node))
        }
        Event::ResyncStarted { node, sources } => {
            let message = format!("started to resync the replica on {node} from {sources}");
            ("resync_started", Some(Info), message, Some(node))
        }
        Event::ResyncFailed { node, cause } => {
            let message = format!("the resync of the replica on {node} failed: {cause}");
            ("resync_failed", Some(Warning), message, Some(node))
        }
        Event::ResyncFinished { node } => {
            let message = format!("finished the resync of the replica on {node}");
            ("resync_finished", Some(Info), message, Some(node))
        }
        Event::ReplayFinished { node } => {
            let message = format!("the replica on {node} has caught up and rejoined");
            ("replay_finished", Some(Info), message, Some(node))
        }
        Event::WritesDiscarded { node, path } => {
            let message = format!(
                "the replica on {node} holds writes that the other members lack after their \
                 restart. They were never acknowledged, unless all those disks lost them. Its \
                 resync discards them, and {path} on that node keeps a copy"
            );
            ("writes_discarded", Some(Warning), message, Some(node))
        }
        Event::HistoryDiscarded { node } => {
            let message = format!(
                "the quarantine of the replica on {node} has ended. It is resynced from the kept \
                 history, which erases any write that this history lacks"
            );
            ("history_discarded", Some(Warning), message, Some(node))
        }
        Event::CorruptionFound { node, blocks } => {
            let message = match blocks.find_block() {
                Some(block) => format!("block {block} of the replica on {node} is corrupt"),
                None => format!(
                    "{} more blocks of the replica on {node} were corrupt",
                    blocks.get_count()
                ),
            };
            ("corruption_found", Some(Warning), message, Some(node))
        }
        Event::BlockRepaired { blocks } => {
            let message = match blocks.find_block() {
                Some(block) => format!("repaired block {block}"),
                None => format!("repaired {} more blocks", blocks.get_count()),
            };
            ("block_repaired", None, message, None)
        }
        Event::ScrubFinished(result) => {
            let mut message = format!(
                "scrubbed {} replicas: {} blocks repaired, {} blocks lost",
                result.replica_count, result.repaired_block_count, result.lost_block_count
            );
            let mut level = Info;
            if !result.unread_nodes.is_empty() {
                message += &format!("; not read: {}", join_names(&result.unread_nodes));
                level = Warning;
            }
            if result.lost_block_count > 0 {
                level = Error;
            }
            ("scrub_finished", Some(level), message, None)
        }
    };
    Report { kind, level, node, message }
}

fn describe_generation(generation: &Generation) -> String {
    let Generation { number, id, reason, epoch, start_sequence, members, .. } = generation;
    let nodes: Vec<_> = members.iter().map(|member| member.node.as_str()).collect();
    format!(
        "committed generation {number} ({id:?}): {reason}; members {}; epoch {epoch}; after write \
         {start_sequence}",
        nodes.join(", ")
    )
}

fn describe_status_change(previous: &VolumeStatus, current: &VolumeStatus) -> Option<Report> {
    if let Some(reason) = &current.close_reason {
        let (kind, level) = match reason {
            CloseReason::Released | CloseReason::Deleted => ("ownership_released", None),
            CloseReason::Contended => ("takeover_contended", None),
            CloseReason::MetadataRestarted => ("ownership_released", Some(EventLevel::Warning)),
            CloseReason::Fenced => ("owner_fenced", Some(EventLevel::Warning)),
            _ => ("ownership_failed", Some(EventLevel::Error)),
        };
        let message = format!("ownership ended: {reason}");
        return Some(Report { kind, level, node: None, message });
    }
    let (kind, level) = match &current.availability {
        availability if *availability == previous.availability => return None,
        Availability::Starting => return None,
        Availability::Writable => ("volume_writable", None),
        Availability::ReadOnly => ("volume_read_only", Some(EventLevel::Warning)),
        _ => ("volume_unavailable", Some(EventLevel::Error)),
    };
    Some(Report { kind, level, node: None, message: describe_availability(&current.availability) })
}

pub fn describe_availability(availability: &Availability) -> String {
    match availability {
        Availability::Starting => "the takeover is in progress".to_owned(),
        Availability::Writable => "the volume is writable".to_owned(),
        Availability::ReadOnly => {
            "writes wait: fewer than min_write_replicas replicas can take them".to_owned()
        }
        Availability::Unavailable { waiting_for } if waiting_for.is_empty() => {
            "the volume is unavailable: no replica is proven current".to_owned()
        }
        Availability::Unavailable { waiting_for } => format!(
            "the volume is unavailable: no reachable replica is proven current; it waits for {}",
            waiting_for.iter().map(Name::as_str).collect::<Vec<_>>().join(", ")
        ),
        Availability::MetadataOutdated { .. } => CloseReason::MetadataOutdated.to_string(),
    }
}
