//! What a frontend protocol, NBD or vhost-user-blk, needs of the storage behind it.
//!
//! A session is one connection's use of an export. The frontend divides its client's commands into
//! segments, reserves their memory in a [`Window`], and submits them to an [`Export`]. That applies
//! the volume's limits, and reports each result to the frontend's [`ReplySink`].

mod export;
mod memory;
mod segment;

pub use export::{
    Export, ExportInfo, FirstAttempt, Refusal, ReplySink, SUSPENSION_TIMEOUT, Submission,
    is_error_temporary,
};
pub use memory::{MAX_BATCH_BYTES, MemoryPool, REQUEST_OVERHEAD_BYTES, Window};
pub use segment::{SEGMENT_BYTES, compute_segment_charge, split_range};
