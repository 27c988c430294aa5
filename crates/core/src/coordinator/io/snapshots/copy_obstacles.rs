//! Why held writes wait although the volume is writable, for the record and for their errors.
//!
//! Invariant: an unreadable block or page is given up only once every replica was asked for it, and
//! under an acknowledged `DirectoryEntry::has_loss_intent`.

use std::{collections::BTreeSet, ops::Range};

use super::{
    block_read::{Contents, ReadError},
    held_writes::HeldWrites,
    operations::SnapshotIo,
};
use crate::{
    coordinator::{interface::IoError, window::Serial},
    id::{Name, SnapshotId},
    snapshot::{DirectoryEntry, MapPage},
};

/// The blocks of each held write that one copy handles.
pub type Claims = Vec<(Serial, Range<u64>)>;

/// The state of the replicas at the start of a copy's read.
#[derive(Clone, Hash)]
pub struct ReadCondition {
    is_partial: bool,
    former_disk_node: Option<Name>,
    /// For a retried write, the read starts with the pages of these. They show which other snapshots
    /// need its blocks.
    pub earlier_layers: Option<Vec<DirectoryEntry>>,
}

impl ReadCondition {
    pub fn new(io: &SnapshotIo, earlier_layers: Option<Vec<DirectoryEntry>>) -> Self {
        let (is_partial, former_disk_node) = (io.has_unread_replica(), io.find_former_disk_node());
        Self { is_partial, former_disk_node, earlier_layers }
    }
}

/// The result of a copy's read.
pub struct OldContents {
    /// One for each of `ReadCondition::earlier_layers`.
    pub earlier_pages: Vec<Option<MapPage>>,
    /// One for each layer of the newest snapshot.
    pub pages: Vec<Option<MapPage>>,
    /// One for each claimed block.
    pub blocks: Contents,
    pub read_error: Option<ReadError>,
}

/// Removes the claims that would make a loss permanent, and their blocks in `contents`. Those writes
/// are retried. Returns each such block with its write.
fn defer_losses(
    io: &SnapshotIo,
    held: &mut HeldWrites,
    claims: &mut Claims,
    OldContents { pages, blocks: contents, .. }: &mut OldContents,
) -> Vec<(Serial, u64)> {
    let (mut losses, has_lost_page) = (Vec::new(), pages.iter().any(Option::is_none));
    if !has_lost_page && !contents.contains(&None) {
        return losses;
    }
    let mut claimed_contents = std::mem::take(contents).into_iter();
    claims.retain(|(serial, blocks)| {
        let own = Vec::from_iter(claimed_contents.by_ref().take(blocks.clone().count()));
        let lost_blocks = blocks.clone().zip(&own).filter(|&(block, content)| {
            !pages.iter().flatten().any(|page| page.get_entry(block).is_some())
                && (content.is_none() || has_lost_page)
        });
        let lost_blocks = Vec::from_iter(lost_blocks.map(|(block, _)| (*serial, block)));
        let is_deferred = !lost_blocks.is_empty() && held.find_write(*serial).is_some();
        if is_deferred {
            losses.extend(lost_blocks);
            held.postpone_write(io, *serial);
        } else {
            contents.extend(own);
        }
        !is_deferred
    });
    losses
}

/// Yields the snapshots of `layers` that have not saved `block`. `pages` has the page of each layer.
fn list_dependent_snapshots(
    layers: &[DirectoryEntry],
    pages: &[Option<MapPage>],
    block: u64,
) -> impl Iterator<Item = SnapshotId> {
    (layers.iter().zip(pages).rev())
        .take_while(move |(_, page)| page.as_ref().is_none_or(|it| it.get_entry(block).is_none()))
        .filter(|(layer, _)| !layer.is_deleted && !layer.is_damaged)
        .map(|(layer, _)| layer.id)
}

#[derive(Clone, Default, Hash)]
pub struct CopyObstacles {
    /// A write has waited for a replica on their account, and some replica has been unread ever since.
    blocking_snapshots: BTreeSet<SnapshotId>,
    /// See `SnapshotList::is_pool_unreadable`.
    is_pool_unreadable: bool,
    /// The last one for which a write has waited, while its block is suspect.
    read_error: Option<ReadError>,
    /// The held writes that need `DirectoryEntry::has_loss_intent`.
    losing_writes: BTreeSet<Serial>,
}

impl CopyObstacles {
    pub fn list_blocking_snapshots(&self) -> Vec<SnapshotId> {
        self.blocking_snapshots.iter().copied().collect()
    }

    pub fn is_pool_unreadable(&self) -> bool {
        self.is_pool_unreadable
    }

    pub fn set_pool_unreadable(&mut self, io: &mut SnapshotIo, is_unreadable: bool) {
        if std::mem::replace(&mut self.is_pool_unreadable, is_unreadable) != is_unreadable {
            io.volume.get_context().request_control();
        }
    }

    pub fn get_read_error_node(&self) -> Option<&Name> {
        self.read_error.as_ref().map(|error| &error.node)
    }

    fn set_read_error(&mut self, io: &mut SnapshotIo, read_error: Option<ReadError>) {
        if self.read_error != read_error {
            self.read_error = read_error;
            io.volume.get_context().request_control();
        }
    }

    /// Returns whether a held write is about to give up a block or a page.
    pub fn poll_loss_intent(&mut self, held: &mut HeldWrites) -> bool {
        self.losing_writes.retain(|&serial| held.find_write(serial).is_some());
        !self.losing_writes.is_empty()
    }

    pub fn request_loss_intent(&mut self, claims: &Claims) {
        self.losing_writes.extend(claims.iter().map(|(serial, _)| serial));
    }

    pub fn reset_layers(&mut self) {
        self.blocking_snapshots.clear();
        (self.is_pool_unreadable, self.read_error) = (false, None);
    }

    /// Forgets the obstacles whose cause has ended.
    pub fn remove_ended(&mut self, io: &mut SnapshotIo) {
        if self.is_pool_unreadable && !io.losses.has_suspect_block(io.area.get_pool()) {
            self.set_pool_unreadable(io, false);
        }
        if !self.blocking_snapshots.is_empty() && !io.has_unread_replica() {
            self.blocking_snapshots.clear();
            io.volume.get_context().request_control();
        }
        if self.read_error.as_ref().is_some_and(|ReadError { block, node }| {
            !io.losses.has_suspect_block(*block..block + 1)
                || io.volume.get_record().find_assignment(node).is_none()
        }) {
            self.set_read_error(io, None);
        }
    }

    /// Removes from `claims` and `contents` the writes that may not give up an unreadable block yet.
    /// `newest` is the first of the layers whose pages were read.
    pub fn defer_writes(
        &mut self,
        io: &mut SnapshotIo,
        newest: DirectoryEntry,
        held: &mut HeldWrites,
        condition: &ReadCondition,
        claims: &mut Claims,
        contents: &mut OldContents,
    ) {
        let ReadCondition { former_disk_node, earlier_layers, .. } = condition;
        let is_partial = condition.is_partial || io.has_unread_replica();
        if is_partial || contents.read_error.is_some() {
            let losses = defer_losses(io, held, claims, contents);
            losses.iter().for_each(|(serial, _)| _ = self.losing_writes.remove(serial));
            if !losses.is_empty() {
                self.set_read_error(io, contents.read_error.clone());
            }
            if let Some(earlier_layers) = earlier_layers.as_ref().filter(|_| is_partial) {
                let pages = &contents.earlier_pages;
                self.add_blocking_snapshots(io, newest.id, earlier_layers, pages, &losses);
            }
            if let Some(node) = former_disk_node
                && earlier_layers.is_some()
                && contents.read_error.is_none()
            {
                self.refuse_writes(io, held, node, &losses);
            }
        } else if !newest.has_loss_intent {
            let losses = defer_losses(io, held, claims, contents);
            self.losing_writes.extend(losses.into_iter().map(|(serial, _)| serial));
        }
    }

    /// Fails the writes of `losses` if only an operator can end their wait for the former disk of
    /// `node`, once the record shows the cause.
    fn refuse_writes(
        &self,
        io: &mut SnapshotIo,
        held: &mut HeldWrites,
        node: &Name,
        losses: &[(Serial, u64)],
    ) {
        let listed_ids = &io.volume.get_record().snapshots.blocking_snapshots;
        if io.find_former_disk_node().as_ref() == Some(node)
            && self.blocking_snapshots.iter().eq(listed_ids)
            && listed_ids.iter().any(|&id| io.is_snapshot_kept(id))
        {
            for &(serial, block) in losses {
                held.fail_write(
                    io,
                    serial,
                    &IoError::FormerDiskNeeded { block, node: node.clone() },
                );
            }
        }
    }

    fn add_blocking_snapshots(
        &mut self,
        io: &mut SnapshotIo,
        newest_id: SnapshotId,
        earlier_layers: &[DirectoryEntry],
        pages: &[Option<MapPage>],
        losses: &[(Serial, u64)],
    ) {
        for &(_, block) in losses {
            for id in list_dependent_snapshots(earlier_layers, pages, block).chain([newest_id]) {
                if self.blocking_snapshots.insert(id) {
                    io.volume.get_context().request_control();
                }
            }
        }
    }
}
