//! Messages that decode but are wrong, as from a peer with a bug.

use fastrand::Rng;
use mirrorvol_core::message::{Reply, Request};
use serde::{Serialize, de::DeserializeOwned};

use super::Simulation;
use crate::cluster::{Channel, Message};

/// Most of a longer encoding is block data.
const MAX_MUTATED_OFFSET: usize = 512;
/// The first byte of a MessagePack `u64`.
const U64_MARKER: u8 = 0xcf;

/// Replaces one small integer or one length in the encoding, and returns whether that decodes.
/// Letters stay, because the cluster routes by node name.
fn mutate_value<T: Serialize + DeserializeOwned>(value: &mut T, rng: &mut Rng) -> bool {
    let mut bytes = rmp_serde::to_vec(value).expect("messages have an encoding");
    let offsets = (0..bytes.len().min(MAX_MUTATED_OFFSET))
        .filter(|&offset| !bytes[offset].is_ascii_alphabetic());
    let Some(offset) = rng.choice(Vec::from_iter(offsets)) else { return false };
    if rng.bool() {
        bytes[offset] ^= 1 << rng.u8(..3);
    } else {
        let number = [0, 1 << 20, 1 << 63, u64::MAX - 1, u64::MAX][rng.usize(..5)];
        bytes.splice(offset..=offset, [U64_MARKER].into_iter().chain(number.to_be_bytes()));
    }
    rmp_serde::from_slice(&bytes).map(|mutated| *value = mutated).is_ok()
}

impl Simulation {
    /// Changes the body of the first message on `channel`.
    pub(super) fn mutate_message(&mut self, channel: Channel) {
        let rng = &mut self.rng;
        let is_mutated = match self.cluster.network.peek_message_mut(channel) {
            Some(Message::Request(Request::Owner { body, .. })) => mutate_value(body, rng),
            Some(Message::Request(Request::Peer { body, .. })) => mutate_value(body, rng),
            Some(Message::Reply(Reply::Owner { body, .. })) => mutate_value(body, rng),
            Some(Message::Reply(Reply::Peer { body, .. })) => mutate_value(body, rng),
            _ => false,
        };
        if is_mutated {
            self.coverage.count_state("fuzz: message mutated");
            self.trace.record_line(self.cluster.now, format_args!("FAULT: a message is mutated"));
        }
    }
}
