//! Reads that wait for an earlier, overlapping write of another connection.
//!
//! That connection may have ended unnoticed, so that its client counts the write as failed. A write can
//! wait for a fetch, a snapshot, a parent, space or a writable generation, and a read that passed it
//! there would return data which the failed write then replaces. A connection's own reads may pass its
//! writes, since it receives no reply after its end. Block status never waits, and reports such a
//! write's blocks as data.

use super::requests::Requests;
use crate::coordinator::{
    interface::{IoRequest, RequestId},
    window::Serial,
};

#[derive(Clone, Hash)]
struct HeldRead {
    id: RequestId,
    request: IoRequest,
    writes: Vec<Serial>,
}

/// A read's timeout starts at its release. The timeouts of the writes bound the time until then.
#[derive(Clone, Default, Hash)]
pub struct HeldReads {
    reads: Vec<HeldRead>,
}

impl HeldReads {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// Returns `request` unless it is a read that must wait.
    pub fn admit_request(
        &mut self,
        requests: &Requests,
        id: RequestId,
        request: IoRequest,
    ) -> Option<IoRequest> {
        let writes = match request {
            IoRequest::Read { .. } => requests.list_foreign_writes(id.client, request.get_bytes()),
            _ => Vec::new(),
        };
        if writes.is_empty() {
            return Some(request);
        }
        self.reads.push(HeldRead { id, request, writes });
        None
    }

    /// Removes and returns the reads whose writes have been answered or cancelled.
    pub fn release_reads(&mut self, requests: &Requests) -> Vec<(RequestId, IoRequest)> {
        let is_ready = |read: &mut HeldRead| {
            while read.writes.pop_if(|serial| !requests.contains(*serial)).is_some() {}
            read.writes.is_empty()
        };
        self.reads.extract_if(.., is_ready).map(|read| (read.id, read.request)).collect()
    }

    pub fn cancel_client(&mut self, client: u64) {
        self.reads.retain(|read| read.id.client != client);
    }
}
