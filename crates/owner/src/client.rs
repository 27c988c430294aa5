//! The clients of an owned volume.
//!
//! A client that loses its connection resends its outstanding requests on another one, and may then
//! overwrite those blocks. So no request of the lost connection may be sequenced after that, not
//! even one that was still in a socket buffer. The socket is therefore checked, under the lock that
//! orders requests, whenever a resend is possible:
//! - for all connections, when one joins: that includes itself, since another gateway may have
//!   served its client before this ownership began;
//! - for every batch, once the volume has had several connections at a time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mirrorvol_core::coordinator::{Coordinator, IoError, IoReply, IoRequest, RequestId};
use slab::Slab;

use crate::{
    driver::Driver,
    metrics::{Operation, RequestSample},
};

/// Receives a client's results. The volume's lock is held during each call, so none may block.
pub trait ClientConnection: Send + Sync {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>);

    /// Returns whether the client has closed its socket, even if unread requests remain in it.
    fn is_disconnected(&self) -> bool;

    /// Returns whether the connection can be lost without `is_disconnected` showing it, as in a
    /// network partition. The first write of such a connection closes the earlier ones.
    fn is_exclusive(&self) -> bool;

    /// Ends the connection. Its outstanding requests get no result.
    fn close_connection(&self, reason: &str);
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SubmitError {
    /// This ownership takes no more requests. A later one can.
    OwnershipEnded,
    /// The connection is closed. Its requests must never be submitted.
    ConnectionClosed,
}

/// Dropping it withdraws its unsequenced requests.
pub struct VolumeClient {
    pub(crate) driver: Arc<Driver>,
    pub(crate) id: u64,
}

impl VolumeClient {
    /// Submits tagged requests in order. After an error, `get_requests` was not called.
    pub fn submit_batch<I: Iterator<Item = (u64, IoRequest)>>(
        &self,
        get_requests: impl FnOnce() -> I,
    ) -> Result<(), SubmitError> {
        self.driver.apply_input(|state, now| {
            let clients = &mut state.clients;
            let client = clients.by_id.get_mut(&self.id).ok_or(SubmitError::ConnectionClosed)?;
            if !state.is_accepting {
                return Err(SubmitError::OwnershipEnded);
            }
            if clients.is_shared && client.connection.is_disconnected() {
                clients.close_clients(&mut state.coordinator, DISCONNECTED, |id, _| id == self.id);
                return Err(SubmitError::ConnectionClosed);
            }
            let may_replace = client.connection.is_exclusive() && !client.has_written;
            for (tag, request) in get_requests() {
                let (operation, length_bytes) = Operation::classify_request(&request);
                client.has_written |= matches!(operation, Operation::Write | Operation::WriteZeros);
                let started = StartedRequest { tag, operation, length_bytes, start_time: now };
                let id = RequestId { client: self.id, tag: client.requests.insert(started) as u64 };
                state.coordinator.submit_request(id, request, now);
            }
            // The coordinator sequences nothing before this input ends.
            if may_replace && client.has_written {
                clients.close_clients(&mut state.coordinator, REPLACED, |id, client| {
                    id < self.id && client.connection.is_exclusive()
                });
            }
            Ok(())
        })
    }
}

impl Drop for VolumeClient {
    fn drop(&mut self) {
        self.driver.apply_input(|state, _| {
            state.clients.by_id.remove(&self.id);
            state.coordinator.cancel_client(self.id);
        });
    }
}

const DISCONNECTED: &str = "the client closed the connection";
const REPLACED: &str = "a newer TCP connection wrote to the volume; see the option tcp_multi_conn";

struct StartedRequest {
    tag: u64,
    operation: Operation,
    length_bytes: u64,
    start_time: Duration,
}

struct ClientState {
    connection: Arc<dyn ClientConnection>,
    requests: Slab<StartedRequest>,
    has_written: bool,
}

#[derive(Default)]
pub struct Clients {
    by_id: BTreeMap<u64, ClientState>,
    next_id: u64,
    is_shared: bool,
}

impl Clients {
    pub fn add_client(
        &mut self,
        connection: Arc<dyn ClientConnection>,
        coordinator: &mut Coordinator,
    ) -> u64 {
        self.next_id += 1;
        let client = ClientState { connection, requests: Slab::new(), has_written: false };
        self.by_id.insert(self.next_id, client);
        self.close_clients(coordinator, DISCONNECTED, |_, client| {
            client.connection.is_disconnected()
        });
        self.is_shared |= self.by_id.len() > 1;
        self.next_id
    }

    pub fn is_busy(&self) -> bool {
        self.by_id.values().any(|client| !client.requests.is_empty())
    }

    pub fn complete_request(
        &mut self,
        id: RequestId,
        result: Result<IoReply, IoError>,
        now: Duration,
    ) -> RequestSample {
        let client = self.by_id.get_mut(&id.client).expect("a removed client was cancelled");
        let StartedRequest { tag, operation, length_bytes, start_time } =
            client.requests.remove(id.tag as usize);
        let (latency, error) = (now - start_time, result.as_ref().err().cloned());
        client.connection.complete_request(tag, result);
        RequestSample { operation, length_bytes, latency, error }
    }

    /// Closes the connections whose requests will get no result because the ownership has ended.
    pub fn close_waiting_clients(&mut self, coordinator: &mut Coordinator, reason: &str) {
        self.close_clients(coordinator, reason, |_, client| !client.requests.is_empty());
    }

    fn close_clients(
        &mut self,
        coordinator: &mut Coordinator,
        reason: &str,
        is_selected: impl Fn(u64, &ClientState) -> bool,
    ) {
        for (id, client) in self.by_id.extract_if(.., |&id, client| is_selected(id, client)) {
            coordinator.cancel_client(id);
            client.connection.close_connection(reason);
        }
    }
}
