//! The server side of the Network Block Device (NBD) protocol.
//!
//! [`Server`] negotiates with a client and turns its commands into requests to an [`Export`].
//! [`protocol`] holds the constants and layouts, which clients can use too.

mod command;
mod context;
mod error;
mod export;
mod negotiation;
mod option;
pub mod protocol;
mod reply;
mod server;
pub mod state;
mod suspension;
mod transmission;

pub use error::ConnectionError;
pub use export::ExportProvider;
pub use mirrorvol_session::{Export, ExportInfo, Refusal, ReplySink, Submission};
pub use negotiation::{NegotiatedConnection, Stream, TlsOffer};
pub use reply::{MAX_EXTENT_COUNT, ReplyQueue};
pub use server::Server;
pub use suspension::Suspension;
pub use tokio_rustls::TlsAcceptor;
