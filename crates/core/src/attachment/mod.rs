//! Attachments: which clients may use a volume, and through which gateway.
//!
//! QEMU reconnects by name whenever it has a request, and then resends its unanswered writes,
//! however old they are. So the right to use a volume belongs to a client and not to a connection,
//! and it is stored in the volume's record.
//!
//! Invariants:
//! - A connection is served only under an active attachment that the metadata store has held.
//! - A client that another has displaced is fenced. It reaches neither the volume nor a later
//!   volume of that name, through any gateway, until it has exited or an operator removes the fence.
//! - The active attachments are on one gateway, or on the two gateways of a migration permit.
//! - Each gateway has one writing attachment at most, unless the volume is shared. So has each
//!   socket of `volume attach` one writing process. A TCP client has one writing connection.
//! - A command that ends an attachment succeeds only once no gateway can serve its client, even
//!   after a loss of the metadata store.

mod admission;
mod commands;
mod durability;
mod manager;
mod migration;
#[cfg(test)]
mod rebuild_tests;
mod requests;
mod restoration;
mod revocation;
mod table;
#[cfg(test)]
mod tests;

pub use admission::{Refusal, check_selection, list_competitors};
pub use commands::CommandError;
pub use manager::{
    Action, AttachmentManager, CloseCause, ConnectionId, MetadataFailure, Observation,
    SavedClients, StoredVolume, WriterChange, WriterScope,
};
pub use migration::WriteEvidence;
pub use requests::{ClientConnection, FinishedRequest, RequestSink, RequestTable};
pub use restoration::PendingRestoration;
pub use revocation::{Enforcement, Revocation, RevocationNotice};
pub use table::{
    Access, Attachment, AttachmentState, Attachments, ClientIdentity, ProcessIdentity, SocketState,
};
