//! Clones: volumes whose unset blocks are those of a parent snapshot.
//!
//! `CloneLayer` lies between the clients and the replicated volume, which it reaches only through
//! `CloneHost`. Its durable state, the **map**, consists of ordinary blocks of that volume, so every
//! mechanism that protects blocks protects it.
//!
//! A block is **unset** if it is zero in the volume, is not below the map's cursor, and has no zero
//! mark. So a write of data needs no change of the map, and a map of zeros describes a new clone.
//!
//! Invariants, at every position:
//! - A block's content is the parent's if the block is unset, and the volume's otherwise.
//! - Until the record shows the clone as flat, a write that can make a block zero is sequenced only
//!   after that block's mark is acknowledged, also below the cursor. So any lower cursor is valid too.
//! - The cursor passes a block only once every assigned replica has it, since a resync target gets
//!   new writes ahead of the blocks that it has missed.
//! - A **fill** writes the parent's content only to a block that is unset when the write is sequenced.
//! - While the clone has a snapshot, a block is filled or made unreadable before it is marked or
//!   changed. So a snapshot never saves an unset block, and a fill completes all snapshots without
//!   saving anything.

mod admission;
mod allocation;
mod fill;
mod flattener;
mod host;
mod layer;
mod layer_io;
mod layout;
mod loss_check;
mod map;
mod parent_access;
mod query;
mod range_fill;
mod read;
mod state;
#[cfg(test)]
mod tests;
mod write;

pub use self::{
    flattener::CopyMode,
    host::{CloneHost, Handle, ParentError, ParentPriority, ParentQuery, ParentReply, WritePolicy},
    layer::CloneLayer,
    layer_io::CloneConfig,
    layout::{MapLayout, PAGE_BLOCKS, decode_page},
    query::{CloneQuery, copy_blocks, list_parent_runs, list_zero_runs},
    state::{CloneParent, CloneState, CopyProgress},
};
