//! Which I/O the takeover and the membership permit.

use std::sync::Arc;

use crate::{lineage::Generation, record::VolumeRecord};

#[derive(Clone, Default, Hash)]
pub enum IoState {
    /// No position is adopted, the record must first store it, or the owner has stopped serving. All requests wait.
    #[default]
    Suspended,
    /// The head is an earlier owner's, or one of its members cannot store writes. Writes wait.
    ReadOnly,
    /// `entry` is proposed. Writes wait unless `is_writable`, and then need its quorum too.
    Changing {
        entry: Arc<Generation>,
        is_commit_sent: bool,
        is_writable: bool,
    },
    Writable,
}

impl IoState {
    pub fn is_changing(&self) -> bool {
        matches!(self, Self::Changing { .. })
    }

    /// Returns whether writes may be sequenced.
    pub fn is_writable(&self) -> bool {
        matches!(self, Self::Writable | Self::Changing { is_writable: true, .. })
    }

    pub fn get_proposal(&self) -> Option<&Generation> {
        match self {
            Self::Changing { entry, .. } => Some(entry),
            _ => None,
        }
    }

    /// While a commit's outcome is unknown, a successor could start from either generation.
    pub fn list_possible_heads<'a>(
        &'a self,
        record: &'a VolumeRecord,
    ) -> impl Iterator<Item = &'a Generation> {
        let unsettled_entry = match self {
            Self::Changing { entry, is_commit_sent: true, .. } => Some(&**entry),
            _ => None,
        };
        record.membership.head.iter().chain(unsettled_entry)
    }
}
