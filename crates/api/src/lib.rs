//! The controller's HTTP API: its routes, and the types of their requests and responses.
//!
//! Bodies are JSON. Every route under `/v1` needs `Authorization: Bearer TOKEN`. A response with
//! a status of 400 or more has an [`ApiError`] body. Responses may gain fields; requests refuse
//! unknown ones. Identifiers are hexadecimal strings, because JSON numbers lose precision.

mod access;
mod attachment;
mod backup;
pub mod backup_stream;
mod clone;
mod cluster;
mod error;
pub mod export;
mod graph;
mod limits;
mod lineage;
mod load;
mod node;
mod recovery;
pub mod routes;
mod snapshot;
mod snapshot_list;
mod upgrade;
mod volume;
mod volume_reference;

pub use self::{
    access::*, attachment::*, backup::*, clone::*, cluster::*, error::*, graph::*, limits::*,
    lineage::*, load::*, node::*, recovery::*, snapshot::*, snapshot_list::*, upgrade::*,
    volume::*, volume_reference::*,
};
