//! Space accounting: no block enters the log without the space that its checkpoint needs.
//!
//! These types do no I/O. `engine::space` connects them to the log and the disk.

pub mod cost;
pub mod ledger;
pub mod preallocation;
pub mod reservations;
pub mod retention;

use bytes::{Buf, Bytes};

/// The result of `Operation::ResizeReserve`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpaceMeasurement {
    pub file_system_id: u64,
    /// The file system's used and available space together, as in the percentage of `df`.
    pub size_bytes: u64,
    pub available_bytes: u64,
    /// The allocated length of the reserve file.
    pub reserve_bytes: u64,
    /// The space that each checkpoint slot occupies.
    pub slot_bytes: [u64; 2],
    /// The space that the files of each of the operation's `volumes` occupy.
    pub used_bytes: Vec<u64>,
}

impl SpaceMeasurement {
    pub fn to_bytes(&self) -> Bytes {
        let fields =
            [self.file_system_id, self.size_bytes, self.available_bytes, self.reserve_bytes];
        let values = fields.iter().chain(&self.slot_bytes).chain(&self.used_bytes);
        values.flat_map(|value| value.to_le_bytes()).collect()
    }

    pub fn from_bytes(mut bytes: Bytes) -> Self {
        Self {
            file_system_id: bytes.get_u64_le(),
            size_bytes: bytes.get_u64_le(),
            available_bytes: bytes.get_u64_le(),
            reserve_bytes: bytes.get_u64_le(),
            slot_bytes: [bytes.get_u64_le(), bytes.get_u64_le()],
            used_bytes: std::iter::from_fn(|| bytes.try_get_u64_le().ok()).collect(),
        }
    }
}
