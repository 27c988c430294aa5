//! A client for the part of etcd's v3 gRPC API that the schema needs.

pub mod batch;
pub mod connections;
pub mod connector;
pub mod membership;
pub mod messages;
pub mod precondition;
pub mod probe;
pub mod regression;
pub mod release;
pub mod subscribers;
pub mod survey;
pub mod terms;
pub mod transport;
pub mod watch_stream;

pub use mirrorvol_wire::add_jitter;
