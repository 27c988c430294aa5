//! Requests of the owner to one particular replica, which need not be a member.

use std::time::Duration;

use crate::{
    block::{BlockHasher, Extent, MAX_MESSAGE_BLOCKS},
    coordinator::{
        interface::SessionFailure, replica_view::ReplicaView, volume_access::VolumeAccess,
    },
    counter::Sequence,
    message::{MIN_BATCH_REQUEST_ID, OwnerReply, OwnerRequest, SessionId},
};

/// The content of each requested block, or `None` if no asked replica has a valid copy of it.
pub type Contents = Vec<Option<bytes::Bytes>>;

/// After this, a node that has neither answered nor deferred a request is presumed to have a hung disk.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies instead while another source can answer the same requests.
const REPLACEABLE_SOURCE_TIMEOUT: Duration = Duration::from_secs(5);

/// The session has ended.
pub struct SessionEnded;

#[derive(Clone, Hash)]
pub struct SessionBatch {
    session: SessionId,
    start_time: Duration,
    reply_timeout: Duration,
    /// The replies count only once the replica has stored this write.
    min_durable_sequence: Sequence,
    /// The id of each request, the blocks that it names, and its reply.
    requests: Vec<(u64, Extent, Option<OwnerReply>)>,
    has_read_error: bool,
    marked_blocks: Vec<u64>,
}

impl SessionBatch {
    /// Sends one request for each of `extents`.
    pub fn start(
        volume: &mut VolumeAccess,
        index: usize,
        extents: impl IntoIterator<Item = Extent>,
        build_request: impl Fn(u64, Extent) -> OwnerRequest,
    ) -> Self {
        let reply_timeout = match volume.get_replica(index).is_replaceable_source() {
            true => REPLACEABLE_SOURCE_TIMEOUT,
            false => REPLY_TIMEOUT,
        };

        let requests = Vec::from_iter(extents.into_iter().map(|extent| {
            let id = MIN_BATCH_REQUEST_ID + volume.get_context().allocate_attempt_number();
            volume.send_request(index, build_request(id, extent));
            (id, extent, None)
        }));
        volume.get_context().request_io();
        let (session, start_time) = (volume.get_replica(index).get_session_id(), volume.get_time());
        Self {
            session,
            start_time,
            reply_timeout,
            min_durable_sequence: Sequence::ZERO,
            requests,
            has_read_error: false,
            marked_blocks: Vec::new(),
        }
    }

    pub fn get_session(&self) -> SessionId {
        self.session
    }

    /// Returns whether a `None` in the result of `poll_contents` may stand for an intact block.
    pub fn has_read_error(&self) -> bool {
        self.has_read_error
    }

    /// Returns the blocks that were read with a conflict mark.
    pub fn get_marked_blocks(&self) -> &[u64] {
        &self.marked_blocks
    }

    /// Delays the result until the writes that preceded the requests to `replica` are durable.
    pub fn await_sent_writes(&mut self, replica: ReplicaView) {
        self.min_durable_sequence =
            replica.get_progress().map_or(Sequence::ZERO, |it| it.sent_sequence);
    }

    pub fn set_reply_timeout(&mut self, reply_timeout: Duration) {
        self.reply_timeout = reply_timeout;
    }

    /// Starts a batch whose result `poll_contents` returns.
    pub fn start_read(volume: &mut VolumeAccess, index: usize, blocks: &[u64]) -> Self {
        let parts = blocks.chunks(MAX_MESSAGE_BLOCKS as usize);
        let extents = parts.flat_map(|part| Extent::merge_blocks(part.iter().copied()));
        Self::start(volume, index, extents, |id, extent| OwnerRequest::Read { id, extent })
    }

    /// Ignores the reply to another batch.
    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        let request = self.requests.iter_mut().find(|it| it.0 == id && session == self.session);
        if let Some(request) = request {
            self.has_read_error |= matches!(reply, OwnerReply::Read { has_read_error: true, .. });
            if let OwnerReply::Read { blocks, .. } = reply {
                self.marked_blocks
                    .extend(blocks.checksums.list_marked_blocks(request.1.to_range()));
            }
            request.2 = Some(reply.clone());
        }
    }

    /// Returns `parse_reply`'s result for each request. Its `None` ends the session, as a timeout does.
    pub fn poll_replies<T>(
        &mut self,
        volume: &mut VolumeAccess,
        parse_reply: impl Fn(&BlockHasher, Extent, OwnerReply) -> Option<T>,
    ) -> Option<Result<Vec<T>, SessionEnded>> {
        let replica = volume.find_replica(self.session);
        let state = replica
            .and_then(|it| Some((it.get_index(), it.get_progress()?, it.get_deferral_time()?)));
        let Some((index, progress, deferral_time)) = state else {
            return Some(Err(SessionEnded));
        };
        let is_durable = progress.durable_sequence >= self.min_durable_sequence;
        if is_durable && self.requests.iter().all(|it| it.2.is_some()) {
            let (requests, hasher) = (self.requests.drain(..), volume.get_hasher());
            match requests.map(|(_, extent, reply)| parse_reply(hasher, extent, reply?)).collect() {
                Some(results) => return Some(Ok(results)),
                None => volume.fail_session(index, SessionFailure::InvalidReply),
            }
        } else {
            let deadline = self.start_time.max(deferral_time) + self.reply_timeout;
            volume.get_context().poll_deadline(deadline).then_some(())?;
            volume.fail_hung_session(index, self.reply_timeout);
        }
        Some(Err(SessionEnded))
    }

    pub fn poll_contents(
        &mut self,
        volume: &mut VolumeAccess,
    ) -> Option<Result<Contents, SessionEnded>> {
        Some(self.poll_replies(volume, verify_blocks)?.map(|parts| parts.concat()))
    }
}

fn verify_blocks(hasher: &BlockHasher, extent: Extent, reply: OwnerReply) -> Option<Contents> {
    let OwnerReply::Read { blocks, mut corrupt_blocks, .. } = reply else { return None };
    blocks.has_block_count(extent.block_count).then(|| {
        corrupt_blocks.extend(blocks.find_mismatches(hasher, extent.to_range()));
        let pairs = extent.to_range().zip(blocks.iter());
        let contents = pairs.map(|(block, (_, data))| {
            (!corrupt_blocks.contains(&block)).then(|| data.to_vec().into())
        });
        contents.collect()
    })
}
