//! Requests of the owner to one particular replica, which need not be a member.

use std::time::Duration;

use super::snapshots::Contents;
use crate::{
    block::{Extent, MAX_MESSAGE_BLOCKS},
    coordinator::{interface::SessionFailure, resync::is_replaceable_source, volume::OwnedVolume},
    message::{MIN_BATCH_REQUEST_ID, OwnerReply, OwnerRequest, SessionId},
};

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
    /// The id of each request, the blocks that it names, and its reply.
    requests: Vec<(u64, Extent, Option<OwnerReply>)>,
}

impl SessionBatch {
    /// Sends one request for each of `extents`.
    pub fn start(
        volume: &mut OwnedVolume,
        index: usize,
        extents: impl IntoIterator<Item = Extent>,
        build_request: impl Fn(u64, Extent) -> OwnerRequest,
    ) -> Self {
        let reply_timeout = match is_replaceable_source(volume, volume.sessions[index].id) {
            true => REPLACEABLE_SOURCE_TIMEOUT,
            false => REPLY_TIMEOUT,
        };
        let OwnedVolume { context, sessions, .. } = volume;
        let requests = Vec::from_iter(extents.into_iter().map(|extent| {
            let id = MIN_BATCH_REQUEST_ID + context.allocate_attempt_number();
            context.send_request(&sessions[index], build_request(id, extent));
            (id, extent, None)
        }));
        context.request_io();
        let (session, start_time) = (sessions[index].id, context.get_time());
        Self { session, start_time, reply_timeout, requests }
    }

    pub fn set_reply_timeout(&mut self, reply_timeout: Duration) {
        self.reply_timeout = reply_timeout;
    }

    /// Starts a batch whose result `poll_contents` returns.
    pub fn start_read(volume: &mut OwnedVolume, index: usize, blocks: &[u64]) -> Self {
        let parts = blocks.chunks(MAX_MESSAGE_BLOCKS as usize);
        let extents = parts.flat_map(|part| Extent::merge_blocks(part.iter().copied()));
        Self::start(volume, index, extents, |id, extent| OwnerRequest::Read { id, extent })
    }

    /// Ignores the reply to another batch.
    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        let request = self.requests.iter_mut().find(|it| it.0 == id && session == self.session);
        request.into_iter().for_each(|it| it.2 = Some(reply.clone()));
    }

    /// Returns `parse_reply`'s result for each request. Its `None` ends the session, as a timeout does.
    pub fn poll_replies<T>(
        &mut self,
        volume: &mut OwnedVolume,
        parse_reply: impl Fn(&OwnedVolume, Extent, OwnerReply) -> Option<T>,
    ) -> Option<Result<Vec<T>, SessionEnded>> {
        let index = volume.find_session(self.session);
        let Some((index, open)) = index.and_then(|it| Some((it, volume.sessions[it].get_open()?)))
        else {
            return Some(Err(SessionEnded));
        };
        let failure = if self.requests.iter().all(|it| it.2.is_some()) {
            let requests = self.requests.drain(..);
            match requests.map(|(_, extent, reply)| parse_reply(volume, extent, reply?)).collect() {
                Some(results) => return Some(Ok(results)),
                None => SessionFailure::InvalidReply,
            }
        } else {
            let deadline = self.start_time.max(open.deferral_time) + self.reply_timeout;
            volume.context.poll_deadline(deadline).then_some(())?;
            volume.sessions[index].batch_timeout_time = Some(volume.context.get_time());
            SessionFailure::Lagged(self.reply_timeout)
        };
        volume.fail_session(index, failure);
        Some(Err(SessionEnded))
    }

    pub fn poll_contents(
        &mut self,
        volume: &mut OwnedVolume,
    ) -> Option<Result<Contents, SessionEnded>> {
        Some(self.poll_replies(volume, verify_blocks)?.map(|parts| parts.concat()))
    }
}

fn verify_blocks(volume: &OwnedVolume, extent: Extent, reply: OwnerReply) -> Option<Contents> {
    let OwnerReply::Read { blocks, mut corrupt_blocks, .. } = reply else { return None };
    blocks.has_block_count(extent.block_count).then(|| {
        corrupt_blocks.extend(blocks.find_mismatches(&volume.hasher, extent.to_range()));
        let pairs = extent.to_range().zip(blocks.iter());
        let contents = pairs.map(|(block, (_, data))| {
            (!corrupt_blocks.contains(&block)).then(|| data.to_vec().into())
        });
        contents.collect()
    })
}
