//! The state of a suspended connection, from which another process continues it.
//!
//! These types are a format between adjacent releases. Their field names must not change.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// No request of the connection is outstanding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConnectionState {
    pub phase: Phase,
    /// What the server handles before the bytes in the socket. It starts with a message's first byte.
    pub input: Bytes,
    /// What the server sends before any other reply.
    pub output: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    Negotiation(NegotiationState),
    Transmission(TransmissionState),
    /// Version 0.2.0 cannot decode it, so a restart into that version fails while a backlog exists.
    Continuation(TransmissionState, Box<Backlog>),
}

impl Phase {
    /// Uses `Transmission` wherever that can describe `backlog`.
    pub(crate) fn from_transmission(mut state: TransmissionState, mut backlog: Backlog) -> Self {
        let has_only_error = backlog.commands.len() == 1 && backlog.commands[0].is_some();
        if backlog.streamed_range.is_empty() && (backlog.commands.is_empty() || has_only_error) {
            state.next_error = backlog.commands.pop_front().flatten();
            return Self::Transmission(state);
        }
        Self::Continuation(state, backlog.into())
    }

    /// Returns `None` during the negotiation. `next_error` moves to the backlog.
    pub fn into_transmission(self) -> Option<(TransmissionState, Backlog)> {
        match self {
            Self::Negotiation(_) => None,
            Self::Transmission(mut state) => {
                let commands = state.next_error.take().map(Some).into_iter().collect();
                Some((state, Backlog { commands, ..Backlog::default() }))
            }
            Self::Continuation(state, backlog) => Some((state, *backlog)),
        }
    }
}

/// The commands that a suspension has interrupted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// The rest of a read whose reply has begun. It precedes all other commands.
    pub streamed_range: Range<u64>,
    /// For each of the first commands in the input, its error. Without one, the export has had it.
    pub commands: VecDeque<Option<CommandError>>,
}

/// The greeting has been sent, or is in `ConnectionState::output`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NegotiationState {
    pub client_flags: Option<u32>,
    pub has_structured_replies: bool,
    pub contexts: ContextSelection,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ContextSelection {
    pub export_name: String,
    pub has_allocation: bool,
    pub bitmap_names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransmissionState {
    pub parameters: SessionParameters,
    /// One of the connection's commands could change data.
    pub has_writes: bool,
    /// The reply to the next command, which is the rest of a write whose first part has failed.
    pub next_error: Option<CommandError>,
}

/// What the negotiation has settled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionParameters {
    pub size_bytes: u64,
    pub is_read_only: bool,
    pub has_structured_replies: bool,
    pub has_allocation_context: bool,
    pub bitmap_count: usize,
}

/// The error reply to one command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandError {
    pub code: u32,
    pub message: String,
}
