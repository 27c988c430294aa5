//! Recognizes an etcd member's process across connections, so that a network outage is no etcd restart.
//!
//! Only etcd's page of metrics identifies a process. It is large, so only controllers read it.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    Client,
    etcd::{
        messages::StatusRequest,
        transport::{CALL_TIMEOUT, Transport},
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const START_TIME_PREFIX: &str = "process_start_time_seconds ";

struct MemberProcess {
    connection_number: u64,
    /// `None` if the member does not report it.
    start_time: Option<String>,
    /// No etcd restart lies between this term and the end of the process.
    first_term: u64,
}

impl Client {
    /// Never returns.
    pub async fn follow_member_processes(self) {
        let member_count = self.transport.iter_endpoints().len();
        join_all((0..member_count).map(|index| follow_member(&self.transport, index))).await;
    }
}

async fn follow_member(transport: &Transport, member_index: usize) {
    let mut process: Option<MemberProcess> = None;
    loop {
        if let Some(number) = transport.get_connection_number(member_index)
            && process.as_ref().is_none_or(|it| it.connection_number != number)
        {
            process = identify_process(transport, member_index, number, process.as_ref())
                .await
                .or(process);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Adds the terms of `previous` to the connection if it reaches the same process.
async fn identify_process(
    transport: &Transport,
    member_index: usize,
    connection_number: u64,
    previous: Option<&MemberProcess>,
) -> Option<MemberProcess> {
    // A member without a leader refuses this, which avoids repeated reads of its metrics.
    transport.call_member(member_index, StatusRequest {}).await?;
    let metrics =
        timeout(CALL_TIMEOUT, transport.read_member_metrics(member_index)).await.ok()?.ok()?;
    let start_time =
        metrics.lines().find_map(|line| line.strip_prefix(START_TIME_PREFIX)).map(String::from);
    let previous = previous.filter(|it| start_time.is_some() && it.start_time == start_time);
    // A connection that answers before and after the read belongs to the process that served it.
    let (_, terms) = transport.call_member(member_index, StatusRequest {}).await?;
    let first_term = previous.map_or(*terms.start(), |it| it.first_term);
    let is_current = || transport.get_connection_number(member_index) == Some(connection_number);
    transport.terms.extend_connection(member_index, first_term, is_current).then(|| {
        tracing::info!(member_index, start_time, "identified the process of an etcd member");
        MemberProcess { connection_number, start_time, first_term }
    })
}
