//! Suspends all Unix listeners and connections together, and collects their states.

use std::{collections::BTreeMap, fs::File, os::fd::OwnedFd, sync::Arc};

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::format::SocketState;

#[derive(Clone)]
pub enum Report {
    /// With the files of a vhost-user device.
    Suspended(Arc<OwnedFd>, Box<SocketState>, Vec<Arc<File>>),
    /// The gateway is closing the socket.
    Closing,
    /// No other process can continue the socket, for this reason.
    Refused(String),
}

struct Entry {
    description: String,
    report: Option<Report>,
}

#[derive(Default)]
struct Table {
    next_id: u64,
    entries: BTreeMap<u64, Entry>,
    /// Both are replaced at the end of a suspension.
    request: CancellationToken,
    end: CancellationToken,
}

#[derive(Clone, Default)]
pub struct Suspender(watch::Sender<Table>);

/// One socket, for which a suspension waits until it has reported or this is dropped.
pub struct Participant {
    table: watch::Sender<Table>,
    id: u64,
}

/// The sockets continue when this is dropped.
pub struct ActiveSuspension<'a>(&'a watch::Sender<Table>);

impl Suspender {
    /// A listener adds each connection before it reports itself, so no suspension misses one.
    pub fn add_participant(&self, description: String) -> Participant {
        let mut id = 0;
        self.0.send_modify(|table| {
            (id, table.next_id) = (table.next_id, table.next_id + 1);
            table.entries.insert(id, Entry { description, report: None });
        });
        Participant { table: self.0.clone(), id }
    }

    /// Returns a token that the present or next suspension cancels.
    pub fn create_request_token(&self) -> CancellationToken {
        self.0.borrow().request.child_token()
    }

    pub fn start_suspension(&self) -> ActiveSuspension<'_> {
        self.0.borrow().request.cancel();
        ActiveSuspension(&self.0)
    }
}

impl Participant {
    pub fn set_description(&self, description: String) {
        self.table.send_modify(|table| {
            table.entries.entry(self.id).and_modify(|entry| entry.description = description);
        });
    }

    /// Returns when the suspension has ended, or at once if there is none.
    pub async fn report_state(&self, report: Report) {
        let mut end = None;
        self.table.send_modify(|table| {
            if table.request.is_cancelled() {
                table.entries.entry(self.id).and_modify(|entry| entry.report = Some(report));
                end = Some(table.end.clone());
            }
        });
        if let Some(end) = end {
            end.cancelled().await;
        }
    }
}

impl Drop for Participant {
    fn drop(&mut self) {
        self.table.send_modify(|table| drop(table.entries.remove(&self.id)));
    }
}

impl ActiveSuspension<'_> {
    pub async fn collect_reports(&self) -> Vec<Report> {
        let mut changes = self.0.subscribe();
        let is_complete = |table: &Table| table.entries.values().all(|it| it.report.is_some());
        let table = changes.wait_for(is_complete).await.expect("self has the sender");
        table.entries.values().filter_map(|entry| entry.report.clone()).collect()
    }

    /// Describes a participant that has not reported.
    pub fn find_awaited_participant(&self) -> Option<String> {
        let table = self.0.borrow();
        table.entries.values().find(|it| it.report.is_none()).map(|it| it.description.clone())
    }
}

impl Drop for ActiveSuspension<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|table| {
            table.entries.values_mut().for_each(|entry| entry.report = None);
            table.request = CancellationToken::new();
            std::mem::take(&mut table.end).cancel();
        });
    }
}
