//! Recognizes an etcd member's process across connections, so that a network outage is no etcd restart.
//!
//! Only etcd's page of metrics identifies a process. It is large, so only controllers read it.
//! They keep each member's last process in a file, and so also recognize it after their own restart.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use futures_util::future::join_all;
use mirrorvol_wire::durable_file::replace_file;
use serde::{Deserialize, Serialize};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    Client,
    etcd::{
        messages::StatusRequest,
        transport::{CALL_TIMEOUT, Transport},
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const START_TIME_PREFIX: &str = "process_start_time_seconds ";

#[derive(PartialEq, Serialize, Deserialize)]
struct MemberProcess {
    endpoint: String,
    /// `None` if the member does not report it.
    start_time: Option<String>,
    /// No etcd restart lies between this term and the end of the process.
    first_term: u64,
}

impl Client {
    /// Never returns.
    pub async fn follow_member_processes(self, state_dir: PathBuf) {
        let member_count = self.transport.iter_endpoints().len();
        let follow = |index| follow_member(&self.transport, index, &state_dir);
        join_all((0..member_count).map(follow)).await;
    }
}

async fn follow_member(transport: &Transport, member_index: usize, state_dir: &Path) {
    let path = state_dir.join(format!("etcd-process-{member_index}.json"));
    // Without the file, an election since the last run only counts as an etcd restart.
    let mut process = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let mut identified_number = None;
    loop {
        if let Some(number) = transport.get_connection_number(member_index)
            && identified_number != Some(number)
            && let Some(found) =
                identify_process(transport, member_index, number, process.as_ref()).await
        {
            if process.as_ref() != Some(&found) {
                store_process(path.clone(), &found).await;
            }
            let start_time = &found.start_time;
            tracing::info!(member_index, start_time, "identified the process of an etcd member");
            (identified_number, process) = (Some(number), Some(found));
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn store_process(path: PathBuf, process: &MemberProcess) {
    let content = serde_json::to_vec(process).expect("strings and a number are valid JSON");
    if let Ok(Err(error)) = spawn_blocking(move || replace_file(&path, &content)).await {
        tracing::warn!(%error, "cannot store the process of an etcd member in state_dir");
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
    let endpoint = transport.iter_endpoints().nth(member_index)?.clone();
    let previous = previous.filter(|it| {
        start_time.is_some() && (&it.endpoint, &it.start_time) == (&endpoint, &start_time)
    });
    // A connection that answers before and after the read belongs to the process that served it.
    let (_, terms) = transport.call_member(member_index, StatusRequest {}).await?;
    let first_term = previous.map_or(*terms.start(), |it| it.first_term);
    let is_current = || transport.get_connection_number(member_index) == Some(connection_number);
    let is_extended = transport.terms.extend_connection(member_index, first_term, is_current);
    is_extended.then_some(MemberProcess { endpoint, start_time, first_term })
}
