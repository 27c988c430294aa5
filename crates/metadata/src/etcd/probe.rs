//! Finds the faults of members that report their status, but could not help to form a quorum.
//!
//! `Status` needs neither the member's disk nor any peer but the leader.

use std::fmt;

use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    survey::MemberAnswer,
    transport::{CALL_TIMEOUT, Transport},
    watch_stream::build_probe_read,
};

/// It is 1 for each peer to which the member is connected. The gRPC API has no equivalent.
const PEER_METRIC: &str = "etcd_network_active_peers{";

/// Each fault takes at most one member from a quorum.
#[derive(Clone, Debug, PartialEq)]
pub enum MemberFault {
    Stalled { endpoint: String },
    Disconnected { endpoints: [String; 2] },
    UnknownLink { endpoints: [String; 2] },
}

impl MemberFault {
    pub fn get_remedy(&self) -> &'static str {
        match self {
            Self::Stalled { .. } => "Check its disk and its connection to etcd's leader",
            Self::Disconnected { .. } => {
                "Check the network between their peer URLs. If it works, restart one of the two"
            }
            Self::UnknownLink { .. } => "Check that they run without --listen-client-http-urls",
        }
    }
}

impl fmt::Display for MemberFault {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Stalled { endpoint } => {
                write!(formatter, "the etcd member at {endpoint} applies no writes")
            }
            Self::Disconnected { endpoints: [first, second] } => write!(
                formatter,
                "the etcd members at {first} and {second} are not connected to each other"
            ),
            Self::UnknownLink { endpoints: [first, second] } => write!(
                formatter,
                "the etcd members at {first} and {second} do not report their peers at /metrics"
            ),
        }
    }
}

/// A hung disk shows only once etcd has committed a log entry after the start of the hang.
pub async fn find_member_faults(
    transport: &Transport,
    answers: &[MemberAnswer],
) -> Vec<MemberFault> {
    let endpoints = Vec::from_iter(transport.iter_endpoints());
    let get_endpoint = |answer: &MemberAnswer| endpoints[answer.member_index].clone();
    let probes = answers.iter().map(|answer| async move {
        let index = answer.member_index;
        let read = transport.call_member(index, build_probe_read());
        (answer, tokio::join!(read, read_peer_ids(transport, index)))
    });
    let (mut faults, mut followers) = (Vec::new(), Vec::new());
    for (answer, (read, peer_ids)) in join_all(probes).await {
        // A linearizable read also proves the link to the leader.
        if read.is_none() {
            faults.push(MemberFault::Stalled { endpoint: get_endpoint(answer) });
        } else if answer.status.header.member_id != answer.status.leader_id {
            followers.push((answer, peer_ids));
        }
    }
    for (index, (first, first_peers)) in followers.iter().enumerate() {
        for (second, second_peers) in &followers[index + 1..] {
            let [first_id, second_id] = [first, second].map(|it| it.status.header.member_id);
            let reports = [(first_peers, second_id), (second_peers, first_id)]
                .map(|(peer_ids, id)| peer_ids.as_ref().map(|ids| ids.contains(&id)));
            if first_id != second_id {
                faults
                    .extend(find_link_fault([get_endpoint(first), get_endpoint(second)], reports));
            }
        }
    }
    faults
}

/// `reports` tells whether each member is connected to the other, if it has metrics. A link that only
/// one side can dial may support no election.
fn find_link_fault(endpoints: [String; 2], reports: [Option<bool>; 2]) -> Option<MemberFault> {
    match reports {
        [None, None] => Some(MemberFault::UnknownLink { endpoints }),
        _ => reports.contains(&Some(false)).then_some(MemberFault::Disconnected { endpoints }),
    }
}

/// Returns the ids of the peers to which the member is connected.
async fn read_peer_ids(transport: &Transport, member_index: usize) -> Option<Vec<u64>> {
    let request = timeout(CALL_TIMEOUT, transport.read_member_metrics(member_index));
    let response = request.await.ok()?.ok()?;
    let is_success = response.split(' ').nth(1) == Some("200");
    is_success.then(|| response.lines().filter_map(parse_connected_peer).collect())
}

fn parse_connected_peer(line: &str) -> Option<u64> {
    let (labels, value) = line.strip_prefix(PEER_METRIC)?.rsplit_once(' ')?;
    let (peer_id, _) = labels.split_once("Remote=\"")?.1.split_once('"')?;
    u64::from_str_radix(peer_id, 16).ok().filter(|_| value != "0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_that_only_one_member_reports_is_a_fault() {
        let endpoints = || ["first", "second"].map(String::from);
        let expected = Some(MemberFault::Disconnected { endpoints: endpoints() });
        assert_eq!(find_link_fault(endpoints(), [Some(true), Some(false)]), expected);
        assert_eq!(find_link_fault(endpoints(), [Some(true), None]), None);
    }

    #[test]
    fn peer_counts_only_while_its_gauge_is_set() {
        for (value, expected) in [(1, Some(0x2b)), (0, None)] {
            let line = format!(r#"etcd_network_active_peers{{Local="1a",Remote="2b"}} {value}"#);
            assert_eq!(parse_connected_peer(&line), expected);
        }
    }
}
