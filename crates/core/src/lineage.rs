//! Generations, and the hash chain that they form.

use std::{
    collections::VecDeque,
    fmt,
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Serialize};

use crate::{
    counter::{Epoch, Sequence},
    id::{AckedPositionFileId, DiskId, Incarnation, InstanceId, Name},
};

/// A lineage keeps this many of its newest generations.
pub const RETAINED_GENERATION_COUNT: usize = 4096;

/// A hash of a generation's other fields, and so of its whole ancestry.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GenerationId(pub u128);

impl GenerationId {
    /// The parent of generation 1.
    pub const NONE: Self = Self(0);
}

impl fmt::Display for GenerationId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("invalid generation id {0:?}: expected 32 hexadecimal digits")]
pub struct InvalidGenerationId(String);

impl std::str::FromStr for GenerationId {
    type Err = InvalidGenerationId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        id.map(Self).ok_or_else(|| InvalidGenerationId(text.into()))
    }
}

impl fmt::Debug for GenerationId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:08x}", self.0 >> 96)
    }
}

/// Replicas at equal positions have equal content, unless one of them is resyncing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Position {
    pub generation: GenerationId,
    pub sequence: Sequence,
}

/// One replica, as served by one node process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub node: Name,
    pub disk_id: DiskId,
    pub incarnation: Incarnation,
    /// A replica that was deleted and created again has lost its fence, so it is another member.
    pub instance: InstanceId,
}

/// The discriminants are part of the generation hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ChangeReason {
    Created = 0,
    OwnerChanged = 1,
    MemberRemoved = 2,
    MemberAdded = 3,
    MemberRestarted = 4,
    /// An operator promoted a replica that was not proven current.
    Forced = 5,
    /// Like `Forced`, for a damaged or partly resynced replica, which may lack any earlier write.
    ForcedIncomplete = 6,
}

impl fmt::Display for ChangeReason {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Created => "created",
            Self::OwnerChanged => "owner changed",
            Self::MemberRemoved => "member removed",
            Self::MemberAdded => "member added",
            Self::MemberRestarted => "member restarted",
            Self::Forced => "forced",
            Self::ForcedIncomplete => "forced, incomplete",
        })
    }
}

/// The members on which a write must be durable before it is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteQuorum {
    #[default]
    All,
    /// Hides the slowest member's latency and a single failure. It is off by default because, after
    /// the owner's crash, one surviving member proves nothing. Use it where the network's tail
    /// latency matters more than that. See `journal/majority-acknowledgement.md`.
    Majority,
}

impl fmt::Display for WriteQuorum {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::All => "all",
            Self::Majority => "majority",
        })
    }
}

/// A span of writes with one owner and one member set.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Generation {
    pub id: GenerationId,
    /// One more than the parent's. Diverged histories can reach equal numbers.
    pub number: u64,
    pub parent_id: GenerationId,
    /// The last write before this generation.
    pub start_sequence: Sequence,
    pub epoch: Epoch,
    /// Sorted by node name.
    pub members: Vec<Member>,
    pub reason: ChangeReason,
    pub nonce: u64,
    pub quorum: WriteQuorum,
    /// Only format 4 sets it. It is part of the ids of those generations.
    pub keeps_clients: bool,
    /// At its start, the record needed no second member and listed no conflict. A rebuild then trusts
    /// one member. Earlier formats lack it.
    pub is_compared: bool,
    /// The gateway that owns it, and so saves its acked positions. Earlier formats lack it.
    pub gateway: Option<Name>,
    /// The file in which `gateway` saves them.
    pub acked_position_file_id: Option<AckedPositionFileId>,
    /// `VolumeRecord::get_min_acked_position_epoch` at its start, which thus outlasts a loss of etcd.
    pub min_acked_position_epoch: Option<Epoch>,
    /// `VolumeRecord::is_importing` at its start, for a rebuild. Fields are positional on the wire, so
    /// only the last one may be skipped.
    pub is_importing: bool,
}

impl Generation {
    /// Creates the child of `parent`, or generation 1.
    pub fn new(
        parent: Option<&Self>,
        start_sequence: Sequence,
        epoch: Epoch,
        mut members: Vec<Member>,
        reason: ChangeReason,
        nonce: u64,
    ) -> Self {
        members.sort();
        let (parent_id, number) =
            parent.map_or((GenerationId::NONE, 1), |parent| (parent.id, parent.number + 1));
        let id = GenerationId::NONE;
        let entry = Self {
            id,
            number,
            parent_id,
            start_sequence,
            epoch,
            members,
            reason,
            nonce,
            quorum: WriteQuorum::All,
            keeps_clients: false,
            is_importing: false,
            is_compared: false,
            gateway: None,
            acked_position_file_id: None,
            min_acked_position_epoch: None,
        };
        Self { id: entry.compute_id(), ..entry }
    }

    pub fn with_quorum(mut self, quorum: WriteQuorum) -> Self {
        self.quorum = quorum;
        Self { id: self.compute_id(), ..self }
    }

    pub fn with_import_state(mut self, is_importing: bool) -> Self {
        self.is_importing = is_importing;
        Self { id: self.compute_id(), ..self }
    }

    pub fn with_comparison_state(mut self, is_compared: bool) -> Self {
        self.is_compared = is_compared;
        Self { id: self.compute_id(), ..self }
    }

    pub fn with_gateway(
        mut self,
        gateway: Option<Name>,
        file_id: Option<AckedPositionFileId>,
    ) -> Self {
        (self.gateway, self.acked_position_file_id) = (gateway, file_id);
        Self { id: self.compute_id(), ..self }
    }

    pub fn with_min_acked_position_epoch(mut self, epoch: Option<Epoch>) -> Self {
        self.min_acked_position_epoch = epoch;
        Self { id: self.compute_id(), ..self }
    }

    pub fn has_majority_quorum(&self) -> bool {
        self.quorum == WriteQuorum::Majority
    }

    /// Returns the number of members that store each acknowledged write.
    pub fn count_write_quorum(&self) -> usize {
        match self.quorum {
            WriteQuorum::All => self.members.len(),
            WriteQuorum::Majority => self.members.len() / 2 + 1,
        }
    }

    /// Returns the least number of members that share one with every write quorum.
    pub fn count_takeover_quorum(&self) -> usize {
        self.members.len() + 1 - self.count_write_quorum()
    }

    pub fn compute_id(&self) -> GenerationId {
        static HASHER: LazyLock<blake3::Hasher> =
            LazyLock::new(|| blake3::Hasher::new_derive_key("mirrorvol generation 1"));
        let mut hasher = HASHER.clone();
        hasher.update(&self.parent_id.0.to_le_bytes());
        let Self { number, start_sequence, epoch, reason, nonce, .. } = *self;
        for field in [number, start_sequence.0, epoch.0, reason as u64, nonce] {
            hasher.update(&field.to_le_bytes());
        }
        for Member { node, disk_id, incarnation, instance } in &self.members {
            for field in [disk_id.0, incarnation.0, instance.0, node.as_str().len() as u64] {
                hasher.update(&field.to_le_bytes());
            }
            hasher.update(node.as_str().as_bytes());
        }
        // The default adds nothing, so the ids that release 0.1.0 stored stay valid.
        if self.has_majority_quorum() {
            hasher.update(b"majority");
        }
        if self.keeps_clients {
            hasher.update(b"keeps clients");
        }
        if self.is_compared {
            hasher.update(b"compared");
        }
        if self.is_importing {
            hasher.update(b"importing");
        }
        if let Some(gateway) = &self.gateway {
            hasher.update(b"gateway");
            hasher.update(gateway.as_str().as_bytes());
        }
        if let Some(file_id) = self.acked_position_file_id {
            hasher.update(b"\0floor file");
            hasher.update(&file_id.0.to_le_bytes());
        }
        if let Some(epoch) = self.min_acked_position_epoch {
            hasher.update(b"\0floor epoch");
            hasher.update(&epoch.0.to_le_bytes());
        }
        let mut id = [0; 16];
        hasher.finalize_xof().fill(&mut id);
        GenerationId(u128::from_le_bytes(id))
    }

    pub fn is_forced(&self) -> bool {
        matches!(self.reason, ChangeReason::Forced | ChangeReason::ForcedIncomplete)
    }

    pub fn find_member(&self, node: &Name) -> Option<&Member> {
        self.members.iter().find(|member| member.node == *node)
    }

    /// Yields the nodes that have a member of `parent`, and none of this generation.
    pub fn list_removed_nodes(&self, parent: &Self) -> impl Iterator<Item = Name> {
        let nodes = parent.members.iter().map(|member| &member.node);
        nodes.filter(|node| self.find_member(node).is_none()).cloned()
    }
}

/// A chain of generations, oldest first. Clones share their entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lineage(Arc<VecDeque<Arc<Generation>>>);

/// Does not verify the hash chain. `Lineage::is_authentic` does.
impl FromIterator<Generation> for Lineage {
    fn from_iter<I: IntoIterator<Item = Generation>>(entries: I) -> Self {
        Self(Arc::new(entries.into_iter().map(Arc::new).collect()))
    }
}

impl Lineage {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Generation> {
        self.0.iter().map(Arc::as_ref)
    }

    /// Yields the generations whose number is at least `number`.
    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = &Arc<Generation>> {
        self.0.iter().skip_while(move |entry| entry.number < number)
    }

    pub fn get_first(&self) -> Option<&Generation> {
        self.iter().next()
    }

    pub fn get_last(&self) -> Option<&Generation> {
        self.iter().next_back()
    }

    pub fn get_last_id(&self) -> GenerationId {
        self.get_last().map_or(GenerationId::NONE, |last| last.id)
    }

    fn get_by_number(&self, number: u64) -> Option<&Generation> {
        let index = usize::try_from(number.checked_sub(self.get_first()?.number)?).ok()?;
        self.0.get(index).map(Arc::as_ref)
    }

    pub fn contains(&self, entry: &Generation) -> bool {
        self.get_by_number(entry.number).is_some_and(|found| found.id == entry.id)
    }

    pub fn find_child(&self, parent: &Generation) -> Option<&Generation> {
        self.get_by_number(parent.number.checked_add(1)?)
            .filter(|child| child.parent_id == parent.id)
    }

    /// Returns the first descendant of `ancestor` that another owner committed. An owner withdraws no
    /// write, so only that generation can start below a write that was sent in `ancestor`.
    pub fn find_takeover(&self, ancestor: &Generation) -> Option<&Generation> {
        let mut descendants = self.iter_from(self.find_child(ancestor)?.number).map(Arc::as_ref);
        descendants.find(|entry| entry.epoch != ancestor.epoch || entry.is_forced())
    }

    /// Returns the generation `id`, unless a forced one follows it.
    pub fn find_since_promotion(&self, id: GenerationId) -> Option<&Generation> {
        self.iter().rfind(|it| it.id == id || it.is_forced()).filter(|it| it.id == id)
    }

    /// Returns whether `entry` is authentic and is the child of the last generation.
    pub fn can_append(&self, entry: &Generation) -> bool {
        entry.parent_id == self.get_last_id()
            && entry.number.checked_sub(1) == Some(self.get_last().map_or(0, |last| last.number))
            && entry.id == entry.compute_id()
    }

    pub fn append_generation(&mut self, entry: Generation) {
        assert!(self.can_append(&entry), "{entry:?} does not follow {:?}", self.get_last());
        let entries = Arc::make_mut(&mut self.0);
        if entries.len() >= RETAINED_GENERATION_COUNT {
            entries.pop_front();
        }
        entries.push_back(Arc::new(entry));
    }

    /// Returns `first` and its descendants, or the whole lineage if that does not contain `first`.
    pub fn copy_suffix(&self, first: Option<&Generation>) -> Self {
        match (first.filter(|first| self.contains(first)), self.get_first()) {
            (Some(first), Some(oldest)) => Self(Arc::new(
                self.0.range((first.number - oldest.number) as usize..).cloned().collect(),
            )),
            _ => self.clone(),
        }
    }

    /// Continues with the result of `copy_suffix` if that starts at the last generation, and is
    /// otherwise replaced by it.
    pub fn apply_suffix(&mut self, suffix: &Self) {
        if suffix.get_first().is_some_and(|first| first.id == self.get_last_id()) {
            suffix.iter().skip(1).for_each(|entry| self.append_generation(entry.clone()));
        } else {
            self.clone_from(suffix);
        }
    }

    /// Verifies the hash chain of a lineage that came from another process.
    pub fn is_authentic(&self) -> bool {
        self.iter().all(|entry| entry.id == entry.compute_id() && entry.number < u64::MAX)
            && self.iter().zip(self.iter().skip(1)).all(|(parent, child)| {
                child.parent_id == parent.id && child.number == parent.number + 1
            })
    }
}
