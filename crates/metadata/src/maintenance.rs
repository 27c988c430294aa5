//! etcd's health, and the periodic removal of old history, events and requests' records.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mirrorvol_core::id::{Name, join_names};
use tokio::time::sleep;

use crate::{
    Client, Error, Leadership, RequestExpiry,
    compaction::select_compactable_revision,
    etcd::{
        messages::DeleteRangeRequest,
        probe::{MemberFault, find_member_faults},
        release::find_fixed_release,
        survey::survey_members,
        transport::Priority,
        watch_stream::build_probe_read,
    },
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);
/// History is kept for this many maintenance intervals.
const RETAINED_INTERVAL_COUNT: usize = 2;
const SURVEY_GRACE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct EtcdHealth {
    /// The number of configured endpoints.
    pub member_count: usize,
    /// The endpoints that answer.
    reachable_members: Vec<String>,
    /// The endpoints that do not answer, or have no leader.
    pub unreachable_members: Vec<String>,
    /// The reason for each of `unreachable_members` that is revoked or in a separate etcd cluster.
    refusals: BTreeMap<String, String>,
    /// The faults of the members that do answer.
    faults: Vec<MemberFault>,
    /// Why the write of `probe_etcd_health` failed.
    write_error: Option<String>,
    /// etcd takes no writes while it has an alarm.
    pub alarms: BTreeSet<String>,
    /// The releases that the answering members run.
    versions: BTreeSet<String>,
}

impl EtcdHealth {
    /// Returns the fault for which etcd might take no writes after one more machine stops. Each of
    /// `earlier_requests` is a maintenance that may yet stop one further member.
    /// `is_stopped` returns whether an endpoint is known to be on a machine that is to stop.
    pub fn find_stop_blocker(
        &self,
        earlier_requests: &[Name],
        is_stopped: impl Fn(&String) -> bool,
    ) -> Option<String> {
        if let Some(alarm) = self.alarms.first() {
            return Some(format!(
                "etcd has raised the alarm {alarm}, so no replica can be ejected"
            ));
        }
        if let Some(error) = &self.write_error {
            return Some(format!("a write to etcd failed ({error}), so no replica can be ejected"));
        }
        let absent_count = self.unreachable_members.len();
        let is_own_member_absent = self.unreachable_members.iter().any(&is_stopped)
            && !self.reachable_members.iter().any(&is_stopped);
        let stopped_count = usize::from(!is_own_member_absent);
        let is_quorum_at_risk = |lost_count| 2 * (lost_count + stopped_count) >= self.member_count;
        if absent_count > 0 && is_quorum_at_risk(absent_count) {
            let cause = if self.refusals.is_empty() { "does not answer" } else { "is not usable" };
            return Some(format!(
                "the etcd member at {} {cause}, so stopping another would end etcd's quorum",
                self.unreachable_members.join(", ")
            ));
        }
        let absent_count = absent_count + self.faults.len();
        if let Some(fault) = self.faults.first().filter(|_| is_quorum_at_risk(absent_count)) {
            return Some(format!("{fault}, so stopping another member would end etcd's quorum"));
        }
        // With fewer than three members, no order of stops preserves the quorum.
        let is_blocked =
            self.member_count >= 3 && is_quorum_at_risk(absent_count + earlier_requests.len());
        is_blocked.then(|| {
            format!(
                "the earlier maintenance of {} may stop an etcd member too, which would end etcd's \
                 quorum; stop those machines first, or run `mirrorvol node maintenance end` for them",
                join_names(earlier_requests)
            )
        })
    }

    /// Returns one sentence for each problem, with its remedy.
    pub fn list_warnings(&self) -> impl Iterator<Item = String> {
        let describe_alarm = |alarm: &String| {
            let cause = match alarm.as_str() {
                "NOSPACE" => Error::NoSpace.to_string(),
                _ => "see `etcdctl alarm list`".into(),
            };
            format!(
                "etcd has raised the alarm {alarm}, so no volume can attach or fail over: {cause}."
            )
        };
        let describe_member = |endpoint| match self.refusals.get(endpoint) {
            Some(reason) => format!("The etcd member at {endpoint} is not used: {reason}."),
            None => {
                format!("The etcd member at {endpoint} does not answer. Start or reconnect it.")
            }
        };
        self.alarms
            .iter()
            .map(describe_alarm)
            .chain(self.unreachable_members.iter().map(describe_member))
            .chain(
                self.faults
                    .iter()
                    .map(|it| format!("etcd is degraded: {it}. {}.", it.get_remedy())),
            )
            .chain(self.list_advisories())
    }

    /// Returns those of `list_warnings` that affect no volume.
    pub fn list_advisories(&self) -> impl Iterator<Item = String> {
        self.versions.iter().filter_map(|version| {
            Some(format!(
                "etcd {version} can answer reads with old data. mirrorvol does not rely on those \
                 reads, but etcdctl does; upgrade to etcd {} or later.",
                find_fixed_release(version)?
            ))
        })
    }
}

impl Client {
    /// Like `read_etcd_health`, and also finds a disk that has hung since etcd's last write.
    pub async fn probe_etcd_health(&self) -> EtcdHealth {
        // The key never exists, so this adds a log entry and no revision.
        let request = DeleteRangeRequest { key: build_probe_read().key, range_end: String::new() };
        let result = self.transport.call(request, Priority::Background).await;
        let mut health = self.read_etcd_health().await;
        health.write_error = result.err().map(|error| error.to_string());
        health
    }

    pub async fn read_etcd_health(&self) -> EtcdHealth {
        let mut answers = survey_members(&self.transport, SURVEY_GRACE_PERIOD, |_| true)
            .await
            .unwrap_or_default();
        answers.sort_by_key(|answer| answer.member_index);
        let is_silent =
            |&(index, _): &(usize, _)| answers.iter().all(|it| it.member_index != index);
        let (silent_members, reachable_members): (Vec<_>, Vec<_>) =
            self.transport.iter_endpoints().enumerate().partition(is_silent);
        let list_endpoints = |members: Vec<(_, &String)>| {
            members.into_iter().map(|(_, endpoint)| endpoint.clone()).collect()
        };
        let errors = answers.iter().flat_map(|answer| &answer.status.errors);
        let find_refusal = |(index, endpoint): (usize, &String)| {
            Some((endpoint.clone(), self.transport.find_refusal(index)?))
        };
        let member_count = self.transport.iter_endpoints().len();
        EtcdHealth {
            // Every request shows the fault of a single member.
            faults: match member_count {
                1 => Vec::new(),
                _ => find_member_faults(&self.transport, &answers).await,
            },
            write_error: None,
            refusals: self
                .transport
                .iter_endpoints()
                .enumerate()
                .filter_map(find_refusal)
                .collect(),
            member_count,
            versions: answers.iter().map(|answer| answer.status.version.clone()).collect(),
            reachable_members: list_endpoints(reachable_members),
            unreachable_members: list_endpoints(silent_members),
            alarms: errors
                .filter_map(|error| Some(error.split_once("alarm:")?.1.trim().into()))
                .collect(),
        }
    }

    /// Never returns, and works only while this controller is elected.
    pub async fn maintain_etcd(self, leadership: Leadership) {
        let client = self.create_background_client();
        let (mut revisions, mut request_expiry) = (VecDeque::new(), RequestExpiry::default());
        loop {
            leadership.wait_for_leadership(true).await;
            if let Err(error) = client.run_maintenance(&mut revisions).await {
                tracing::warn!(%error, "cannot compact etcd");
            }
            if let Err(error) = request_expiry.delete_expired_requests(&client).await {
                tracing::warn!(%error, "cannot delete the records of expired requests");
            }
            sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    async fn run_maintenance(&self, revisions: &mut VecDeque<i64>) -> Result<(), Error> {
        revisions.push_back(select_compactable_revision(self.get_revision().await?));
        if revisions.len() > RETAINED_INTERVAL_COUNT
            && let Some(revision) = revisions.pop_front()
        {
            self.compact_history(revision).await?;
        }
        self.trim_events().await
    }
}
