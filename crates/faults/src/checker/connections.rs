//! What a history shows about the owner that served each connection.

use std::{collections::BTreeMap, ops::Range};

use crate::history::{Operation, Request, Time};

pub struct Connection {
    volume_index: u64,
    /// From the start of its first request to the end of its last.
    interval: Range<Time>,
    pub has_acknowledged_write: bool,
    /// No other connection to the volume overlaps it, so no migration changed its owner.
    pub has_one_owner: bool,
}

pub type Connections = BTreeMap<u64, Connection>;

/// `requests` are ordered by start.
pub fn describe_connections(requests: &[&Request]) -> Connections {
    let mut connections = Connections::new();
    for request in requests {
        let connection = connections.entry(request.connection_id).or_insert(Connection {
            volume_index: request.volume_index,
            interval: request.start..request.end,
            has_acknowledged_write: false,
            has_one_owner: true,
        });
        connection.interval.end = connection.interval.end.max(request.end);
        connection.has_acknowledged_write |=
            request.operation != Operation::Read && request.error.is_none();
    }
    let mut ordered: Vec<_> = connections.values_mut().collect();
    ordered.sort_by_key(|connection| (connection.volume_index, connection.interval.start));
    let mut remaining = &mut ordered[..];
    while let Some(first) = remaining.split_off_first_mut() {
        for other in remaining.iter_mut() {
            if other.volume_index != first.volume_index || other.interval.start > first.interval.end
            {
                break;
            }
            (first.has_one_owner, other.has_one_owner) = (false, false);
        }
    }
    connections
}
