//! The source of a resync. It keeps no state: each request is a paced read.

use super::{
    ConnectionId, Node,
    comparison::{compute_digest, encode_region, split_regions},
    reads::{BackgroundRead, ReadJob, Requester},
};
use crate::{
    block::{Checksums, Extent},
    id::VolumeId,
    message::{PeerReply, PeerRequest, Reply, SessionId},
    store::Store,
};

impl<S: Store> Node<S> {
    pub(super) fn queue_peer_request(
        &mut self,
        connection: ConnectionId,
        volume: VolumeId,
        session: SessionId,
        id: u64,
        min_sequence: u64,
        request: PeerRequest,
    ) {
        let (extents, requester) = match request {
            PeerRequest::ReadBitmap => (Vec::new(), Requester::Bitmap { id }),
            PeerRequest::Compare { extents, digests } => {
                (extents, Requester::Comparison { id, digests })
            }
            PeerRequest::Pull { extents } => (extents, Requester::Pull { id }),
            PeerRequest::FindData { first_block } => {
                (vec![Extent::from_block(first_block)], Requester::HoleSearch { id })
            }
        };
        let job = ReadJob { volume, session: Some(session), connection, extents, requester };
        if let Err(error) = self.reads.queue_background(BackgroundRead { job, min_sequence }) {
            let body = PeerReply::Refused(error);
            self.send_reply(connection, Reply::Peer { volume, id, sequence: 0, body });
        }
    }

    /// Returns the checksums of the regions whose digests differ from the target's.
    pub(super) fn compare_regions(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        target_digests: &Checksums,
        checksums: &Checksums,
    ) -> PeerReply {
        let hasher = &self.sessions[&volume].hasher;
        let mut target_digests = target_digests.iter();
        let differing = split_regions(extents, checksums)
            .enumerate()
            .filter(|(_, (_, region))| {
                target_digests.next() != Some(compute_digest(hasher, region))
            })
            .map(|(index, (_, region))| encode_region(index, region));
        let differing: Vec<_> = differing.collect();
        self.pacer.charge_checksums(&differing);
        PeerReply::Compared(differing)
    }
}
