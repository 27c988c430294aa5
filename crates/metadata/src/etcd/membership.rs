//! Refuses a member that was restored or started as a separate etcd cluster.
//!
//! A connection is used only if the member's cluster has more than half as many members as there are
//! endpoints. At most one part of a split cluster does. Cluster ids cannot show a split: a correct
//! restore changes them, and restores with the default options give separate clusters the same one.

use parking_lot::Mutex;

use super::connections::ConnectionCounts;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "its cluster has {member_count} member(s), but etcd_endpoints lists {endpoint_count}; list each \
     member once there. If that list is right, this is a separate etcd cluster: replace that member, \
     or restore all as one cluster (runbook: \"etcd loss\")"
)]
pub struct SeparateCluster {
    member_count: usize,
    endpoint_count: usize,
}

#[derive(Clone)]
struct MembershipCheck {
    connection_number: u64,
    result: Result<(), SeparateCluster>,
}

pub struct Membership {
    connections: ConnectionCounts,
    endpoint_count: usize,
    /// The last check of each member.
    checks: Mutex<Vec<Option<MembershipCheck>>>,
}

impl Membership {
    pub fn new(endpoints: &[String], connections: ConnectionCounts) -> Self {
        let endpoint_count = endpoints.len();
        Self { connections, endpoint_count, checks: vec![None; endpoints.len()].into() }
    }

    /// Stores and returns the result for a connection whose member has listed `member_count` members.
    pub fn record_member_count(
        &self,
        member_index: usize,
        connection_number: u64,
        member_count: usize,
    ) -> Result<(), SeparateCluster> {
        let result = if 2 * member_count > self.endpoint_count {
            Ok(())
        } else {
            Err(SeparateCluster { member_count, endpoint_count: self.endpoint_count })
        };
        self.checks.lock()[member_index] =
            Some(MembershipCheck { connection_number, result: result.clone() });
        result
    }

    /// Returns `None` unless the member's present connection was checked.
    pub fn get_result(&self, member_index: usize) -> Option<Result<(), SeparateCluster>> {
        let connection_number = self.connections.get_connection_number(member_index)?;
        let check = self.checks.lock()[member_index].clone()?;
        (check.connection_number == connection_number).then_some(check.result)
    }

    pub fn is_accepted(&self, member_index: usize) -> bool {
        self.get_result(member_index) == Some(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_of_two_addresses_for_each_member_names_the_configuration() {
        let endpoints = ["https://etcd-0:2379", "https://10.0.0.1:2379"].map(String::from);
        let membership = Membership::new(&endpoints, ConnectionCounts::new(endpoints.len()));
        let message = membership.record_member_count(0, 1, 1).unwrap_err().to_string();
        assert!(message.contains("list each member once"), "{message}");
    }
}
