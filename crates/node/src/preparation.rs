//! All work on a write's bytes: the copy into the engine's arena, and the verification.
//!
//! The connection's task does it while the bytes are in its cache. So that work moves to an offload
//! thread with the connection, and the shard reads no block data.

use std::{sync::Arc, time::Instant};

use mirrorvol_core::{
    message::{AdminRequest, OwnerRequest, Request},
    node::{CheckedRequest, WriteVerifier},
    replica::{Content, Write},
};
use mirrorvol_storage::BlockStager;
use parking_lot::Mutex;

#[allow(clippy::large_enum_variant, reason = "nearly every request is checked")]
pub(crate) enum PreparedRequest {
    Checked(CheckedRequest),
    Admin {
        id: u64,
        body: AdminRequest,
    },
    /// As `Input::BatchEnd`.
    BatchEnd(u64, Instant),
}

/// Each connection has a clone.
#[derive(Clone)]
pub(crate) struct RequestPreparer {
    verifier: WriteVerifier,
    /// Each stager reserves arena memory, so there are only as many as threads have used at once.
    idle_stagers: Arc<Mutex<Vec<BlockStager>>>,
    /// It is only cloned.
    unused_stager: Arc<BlockStager>,
}

impl RequestPreparer {
    pub fn new(stager: BlockStager) -> Self {
        let (verifier, idle_stagers) = Default::default();
        Self { verifier, idle_stagers, unused_stager: stager.into() }
    }

    #[inline(never)]
    pub fn prepare_requests(&mut self, requests: Vec<Request>) -> Vec<PreparedRequest> {
        let stager = self.idle_stagers.lock().pop();
        let mut stager = stager.unwrap_or_else(|| BlockStager::clone(&self.unused_stager));
        let is_write =
            |it: &&Request| matches!(it, Request::Owner { body: OwnerRequest::Write { .. }, .. });
        let write_count = requests.iter().filter(is_write).count() as u64;
        let mut prepared = Vec::with_capacity(requests.len() + 1);
        prepared.extend(requests.into_iter().map(|it| self.prepare_request(it, &mut stager)));
        prepared.extend(
            (write_count > 0).then(|| PreparedRequest::BatchEnd(write_count, Instant::now())),
        );
        self.idle_stagers.lock().push(stager);
        prepared
    }

    fn prepare_request(
        &mut self,
        mut request: Request,
        stager: &mut BlockStager,
    ) -> PreparedRequest {
        let mut staged = None;
        if let Request::Owner { body: OwnerRequest::Write { write, .. }, .. } = &mut request
            && let Some(Write { content: Content::Data(blocks), .. }) = Arc::get_mut(write)
        {
            staged = stager.stage_blocks(&mut blocks.data);
        }
        match request {
            Request::Admin { id, body } => PreparedRequest::Admin { id, body },
            request => {
                let mut checked = self.verifier.check_request(request);
                checked.staged = staged;
                PreparedRequest::Checked(checked)
            }
        }
    }
}
