//! Credentials, framing and the mutual-TLS transport to nodes. See `docs/wire-format.md`.

mod balancer;
mod connection;
mod connection_table;
pub mod credentials;
pub mod durable_file;
pub mod frame;
mod link;
mod listener;
mod movable_socket;
mod polling;
mod pool;
mod queue;
mod shard;

pub use balancer::{Balancer, ShardThreads, measure_load};
pub use connection::{LinkError, PROTOCOL_NAME, WIRE_VERSION};
pub use connection_table::{ConnectionSlot, ConnectionSource, ConnectionTable, EvictionGuard};
pub use credentials::{Authority, Credentials, CredentialsError, Identity, Role};
pub use listener::{Listener, ListenerError, ListenerEvent, ReplySender};
pub use movable_socket::{MovableSocket, RegisteredSocket};
pub use polling::PollingPolicy;
pub use pool::{AdminError, LinkConfig, LinkEvent, LinkPool};
pub use shard::{Shard, ShardError, ShardSet, count_cores};
