//! How the negotiation finds and opens exports.

use std::sync::Arc;

use mirrorvol_session::{Export, ExportInfo, Refusal};
use tokio_rustls::rustls::ServerConnection;

use crate::ReplyQueue;

/// The exports that one connection can select. Each future may be dropped before it completes.
pub trait ExportProvider: Send + Sync {
    type Export: Export;

    /// Decides after the TLS handshake whether the client may use the exports.
    fn authorize_client(&self, connection: &ServerConnection) -> Result<(), Refusal>;

    fn list_exports(&self) -> impl Future<Output = Result<Arc<[String]>, Refusal>> + Send;

    /// Has no side effect.
    fn describe_export(
        &self,
        name: &str,
    ) -> impl Future<Output = Result<ExportInfo, Refusal>> + Send;

    fn list_dirty_bitmaps(
        &self,
        _name: &str,
    ) -> impl Future<Output = Result<Vec<String>, Refusal>> + Send {
        async { Ok(Vec::new()) }
    }

    /// The export reports each result to `replies`. `Submission::bitmap_index` is an index into
    /// `bitmap_names`. The negotiation continues after a refusal, and ends after a success.
    fn open_export(
        &self,
        name: &str,
        bitmap_names: &[String],
        replies: Arc<ReplyQueue>,
    ) -> impl Future<Output = Result<(ExportInfo, Self::Export), Refusal>> + Send;
}
