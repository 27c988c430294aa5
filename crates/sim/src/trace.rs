//! A readable log of one run.

use std::{
    cell::RefCell,
    fmt::{self, Write as _},
    rc::Rc,
    time::Duration,
};

use mirrorvol_core::{
    coordinator::IoReply,
    message::{OwnerReply, OwnerRequest, PeerReply, PeerRequest, Reply, Request},
    record::SwapOutcome,
};

use crate::{
    cluster::{Channel, Message, Notification, Process},
    descriptions::{describe_record, describe_summary},
    naming::{HostIndex, get_node_name},
};

/// Clones share their text, so that it outlives a run that panics. The default records nothing.
#[derive(Clone, Default)]
pub struct Trace(Option<Rc<RefCell<String>>>);

impl Trace {
    pub fn new() -> Self {
        Self(Some(Rc::default()))
    }

    pub fn take_text(&self) -> String {
        self.0.as_ref().map(|text| text.take()).unwrap_or_default()
    }

    pub fn record_line(&self, now: Duration, line: fmt::Arguments) {
        if let Some(text) = &self.0 {
            let seconds = now.as_secs_f64();
            writeln!(text.borrow_mut(), "{seconds:10.6} {line}")
                .expect("a String accepts all text");
        }
    }

    pub fn record_message(&self, now: Duration, channel: Channel, message: &Message) {
        if self.0.is_some() {
            let (sender, receiver) = channel.get_ends();
            let (sender, receiver) = (describe_process(sender), describe_process(receiver));
            self.record_line(
                now,
                format_args!("{sender} -> {receiver}: {}", describe_message(message)),
            );
        }
    }

    pub fn record_notification(&self, now: Duration, host: HostIndex, notification: &Notification) {
        match notification {
            Notification::Completed { id, result: Ok(IoReply::Data(_)) } => {
                self.record_line(now, format_args!("host{host}: {id:?} returns data"));
            }
            _ => self.record_line(now, format_args!("host{host}: {notification:?}")),
        }
    }
}

fn describe_process(process: Process) -> String {
    match process {
        Process::Host(host) => format!("host{host}"),
        Process::Node(node) => get_node_name(node).to_string(),
        Process::Metadata => "etcd".into(),
    }
}

fn describe_message(message: &Message) -> String {
    match message {
        Message::Request(Request::Owner { volume, session, body }) => {
            format!("v{} s{} {}", volume.0, session.number, describe_owner_request(body))
        }
        Message::Reply(Reply::Owner { volume, session, body }) => {
            format!("v{} s{} {}", volume.0, session.number, describe_owner_reply(body))
        }
        Message::Request(Request::Peer { volume, id, min_sequence, body, .. }) => {
            let body = match body {
                PeerRequest::Compare { extents, .. } => format!("Compare {extents:?}"),
                _ => format!("{body:?}"),
            };
            format!("v{} #{id} from sequence {min_sequence}: {body}", volume.0)
        }
        Message::Reply(Reply::Peer { volume, id, sequence, body }) => {
            let body = match body {
                PeerReply::Compared(regions) => format!("Compared, {} differ", regions.len()),
                PeerReply::Pulled { corrupt_blocks, .. } => {
                    format!("Pulled, corrupt {corrupt_blocks:?}")
                }
                _ => format!("{body:?}"),
            };
            format!("v{} #{id} at sequence {sequence}: {body}", volume.0)
        }
        Message::SwapRecord { expected, record } => {
            format!("Swap version {} for {}", expected.version, describe_record(record))
        }
        Message::SwapOutcome(SwapOutcome::Conflict(Some(stored))) => {
            format!("Conflict with revision {}", stored.revision)
        }
        Message::Record(Some(stored)) => format!("Record revision {}", stored.revision),
        _ => format!("{message:?}"),
    }
}

fn describe_owner_request(body: &OwnerRequest) -> String {
    match body {
        OwnerRequest::Open { epoch, .. } => format!("Open epoch {epoch}"),
        OwnerRequest::Write { write, acked_sequence, .. } => {
            let (blocks, is_zero) = (write.extent.to_range(), write.get_data_bytes() == 0);
            let kind = if is_zero { "zeros" } else { "data" };
            format!("Write {} blocks {blocks:?} {kind}, acked {acked_sequence}", write.sequence)
        }
        OwnerRequest::FinishResync { lineage, acked_sequence } => {
            format!("FinishResync in {:?}, acked {acked_sequence}", lineage.get_last_id())
        }
        OwnerRequest::Prepare(entry) => {
            format!("Prepare {:?} from {}", entry.id, entry.start_sequence)
        }
        _ => format!("{body:?}"),
    }
}

fn describe_owner_reply(body: &OwnerReply) -> String {
    match body {
        OwnerReply::Opened { summary, is_full, .. } => {
            format!("Opened {}, full {is_full}", describe_summary(summary))
        }
        OwnerReply::Read { id, corrupt_blocks, .. } => {
            format!("Read #{id}, corrupt {corrupt_blocks:?}")
        }
        OwnerReply::Inspected { id, corrupt_blocks, .. } => {
            format!("Inspected #{id}, corrupt {corrupt_blocks:?}")
        }
        OwnerReply::RetainedWrites(writes) => {
            format!(
                "RetainedWrites {:?}",
                writes.iter().map(|write| write.sequence).collect::<Vec<_>>()
            )
        }
        _ => format!("{body:?}"),
    }
}
