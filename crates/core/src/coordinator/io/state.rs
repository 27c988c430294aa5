//! Which I/O the takeover and the membership permit.

use std::sync::Arc;

use crate::{lineage::Generation, record::VolumeRecord};

#[derive(Clone, Default, Hash)]
pub enum IoState {
    /// No position is adopted, or the owner has stopped serving. All requests wait.
    #[default]
    Suspended,
    /// The head is an earlier owner's, or one of its members cannot store writes. Writes wait.
    ReadOnly,
    /// Writes wait for a generation change. `unsettled_entry` is set once its commit is sent.
    Changing {
        unsettled_entry: Option<Arc<Generation>>,
    },
    Writable,
}

impl IoState {
    pub fn is_changing(&self) -> bool {
        matches!(self, Self::Changing { .. })
    }

    /// While a commit's outcome is unknown, a successor could start from either generation.
    pub fn list_possible_heads<'a>(
        &'a self,
        record: &'a VolumeRecord,
    ) -> impl Iterator<Item = &'a Generation> {
        let unsettled_entry = match self {
            Self::Changing { unsettled_entry } => unsettled_entry.as_deref(),
            _ => None,
        };
        record.head.iter().chain(unsettled_entry)
    }
}
