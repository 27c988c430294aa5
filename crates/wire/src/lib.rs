//! Credentials, framing and the mutual-TLS transport to nodes. See `docs/internals/wire-format.md`.

mod connection;
mod connection_table;
pub mod credentials;
mod dialer;
pub mod durable_file;
pub mod frame;
mod link;
mod link_context;
mod listener;
mod load;
mod movable_socket;
mod name_resolution;
mod offload;
mod polling;
mod pool;
mod queue;
mod shard;

pub use connection::{LinkError, list_protocol_names};
pub use connection_table::{ConnectionSlot, ConnectionSource, ConnectionTable, EvictionGuard};
pub use credentials::{Authority, Credentials, CredentialsError, Identity, Role};
pub use dialer::add_jitter;
pub use link_context::{AdminError, LinkConfig, LinkEvent};
pub use listener::{Listener, ListenerError, ListenerEvent, ReplySender};
pub use movable_socket::{MovableSocket, RegisteredSocket};
pub use name_resolution::{connect_to_any_address, resolve_host};
pub use offload::{is_offload_thread, measure_load, record_written_bytes, run_movable};
pub use polling::PollingPolicy;
pub use pool::LinkPool;
pub use shard::{Shard, ShardError, ShardSet, count_cores};
