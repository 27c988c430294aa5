//! Attachments: the allow list of the clients that may use a volume, and of their gateways.
//!
//! QEMU reconnects whenever it has a request, and then resends its unanswered writes, however old
//! they are. So the right to use a volume belongs to an attachment id, and not to a connection.
//!
//! Invariants:
//! - A gateway serves a write only under an id in the volume's `AttachmentList`.
//! - Only the swap that starts an ownership changes the list, and so raises the epoch. Each replica
//!   stores the list with that owner's fence, and refuses a list that reverts its own.
//! - A record that may come from a restored metadata store can only empty the list.
//! - Only a command or the refusal of a migrated guest ends an explicit attachment. Any end is final.
//! - The attachments are on one gateway, or on the two gateways of a live migration.
//! - Each gateway has one writing attachment at most, unless the volume is shared.

mod admission;
mod commands;
mod format_4;
mod list;
mod manager;
mod rebuild;
mod repetition;
mod requests;
mod table;
mod unlisted_readers;
mod unread_logs;

pub use admission::{Refusal, check_selection, list_competitors};
pub use commands::{Command, CommandError};
pub(crate) use format_4::{DecodedAttachment, DecodedAttachments};
pub use list::{AttachmentList, ListEntry, ListVersion};
pub use manager::{
    Action, AttachmentManager, Binding, BindingKind, Client, CloseCause, ConnectionId,
    MetadataFailure, Observation, OpenRequest, ProcessIdentity, RetainedConnection, WriterScope,
};
pub use rebuild::UNKNOWN_SERIAL;
pub use repetition::{FirstAttempt, ForeignWrites, GuestCopies, find_foreign_writes};
pub use requests::{ClientConnection, ClientRequest, FinishedRequest, RequestSink, RequestTable};
pub use table::{Access, Attachment, AttachmentState, Attachments, Principal, SocketState};
pub use unlisted_readers::UnlistedState;
pub use unread_logs::UnreadLog;
