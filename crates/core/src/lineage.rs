//! Generations, and the hash chain that they form.

use std::{
    collections::VecDeque,
    fmt,
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

use crate::{
    counter::{Epoch, Sequence},
    id::{DiskId, Incarnation, InstanceId, Name},
};

/// A lineage keeps this many of its newest generations.
pub const RETAINED_GENERATION_COUNT: usize = 4096;
/// A lineage's segments start at the generations whose number is a multiple of this.
const SEGMENT_LENGTH: u64 = 64;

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

impl fmt::Debug for GenerationId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:08x}", self.0 >> 96)
    }
}

/// Replicas at equal positions have equal content, unless one of them is resyncing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub generation: GenerationId,
    pub sequence: Sequence,
}

/// One replica, as served by one node process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: Name,
    pub disk_id: DiskId,
    pub incarnation: Incarnation,
    /// A replica that was deleted and created again has lost its fence, so it is another member.
    pub instance: InstanceId,
}

/// The discriminants are part of the generation hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    #[serde(default)]
    pub quorum: WriteQuorum,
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
        };
        Self { id: entry.compute_id(), ..entry }
    }

    pub fn with_quorum(mut self, quorum: WriteQuorum) -> Self {
        self.quorum = quorum;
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

type Segment = Arc<Vec<Arc<Generation>>>;

/// A chain of generations, oldest first. Clones share its segments, none of which is empty, so an
/// append copies only the first and the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lineage(Arc<VecDeque<Segment>>);

/// Does not verify the hash chain. `Lineage::is_authentic` does.
impl<T: Into<Arc<Generation>>> FromIterator<T> for Lineage {
    fn from_iter<I: IntoIterator<Item = T>>(entries: I) -> Self {
        let mut lineage = Self::default();
        entries.into_iter().for_each(|entry| lineage.push_entry(entry.into()));
        lineage
    }
}

/// The encoding is the sequence of generations.
impl Serialize for Lineage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.count_generations()))?;
        self.iter().try_for_each(|entry| sequence.serialize_element(entry))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Lineage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Generation>::deserialize(deserializer).map(Self::from_iter)
    }
}

impl Lineage {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Generation> {
        self.0.iter().flat_map(|segment| segment.iter()).map(Arc::as_ref)
    }

    /// Yields the generations whose number is at least `number`.
    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = &Arc<Generation>> {
        let segments = self.0.range(self.find_segment_index(number).min(self.0.len())..);
        segments.flat_map(|segment| segment.iter()).skip_while(move |entry| entry.number < number)
    }

    /// Yields consecutive parts. An append changes only the last, and the first of a full lineage.
    pub fn iter_segments(&self) -> impl Iterator<Item = Self> {
        self.0.iter().map(|segment| Self(Arc::new([segment.clone()].into())))
    }

    pub fn count_generations(&self) -> usize {
        self.0.iter().map(|segment| segment.len()).sum()
    }

    fn find_segment_index(&self, number: u64) -> usize {
        let first_number = self.get_first().map_or(0, |first| first.number);
        (number / SEGMENT_LENGTH).saturating_sub(first_number / SEGMENT_LENGTH) as usize
    }

    fn push_entry(&mut self, entry: Arc<Generation>) {
        let segments = Arc::make_mut(&mut self.0);
        match segments.back_mut().filter(|_| !entry.number.is_multiple_of(SEGMENT_LENGTH)) {
            Some(last) => Arc::make_mut(last).push(entry),
            None => segments.push_back(Arc::new(vec![entry])),
        }
    }

    fn remove_first_entry(&mut self) {
        let segments = Arc::make_mut(&mut self.0);
        if segments.pop_front_if(|first| first.len() == 1).is_none() {
            Arc::make_mut(&mut segments[0]).remove(0);
        }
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
        let segment = self.0.get(self.find_segment_index(number))?;
        let index = usize::try_from(number.checked_sub(segment[0].number)?).ok()?;
        segment.get(index).map(Arc::as_ref)
    }

    pub fn contains(&self, entry: &Generation) -> bool {
        self.get_by_number(entry.number).is_some_and(|found| found.id == entry.id)
    }

    pub fn find_child(&self, parent: &Generation) -> Option<&Generation> {
        self.get_by_number(parent.number.checked_add(1)?)
            .filter(|child| child.parent_id == parent.id)
    }

    /// Returns whether `entry` is authentic and is the child of the last generation.
    pub fn can_append(&self, entry: &Generation) -> bool {
        entry.parent_id == self.get_last_id()
            && entry.number.checked_sub(1) == Some(self.get_last().map_or(0, |last| last.number))
            && entry.id == entry.compute_id()
    }

    pub fn append_generation(&mut self, entry: Generation) {
        assert!(self.can_append(&entry), "{entry:?} does not follow {:?}", self.get_last());
        if self.count_generations() >= RETAINED_GENERATION_COUNT {
            self.remove_first_entry();
        }
        self.push_entry(Arc::new(entry));
    }

    /// Returns `first` and its descendants, or the whole lineage if that does not contain `first`.
    pub fn copy_suffix(&self, first: Option<&Generation>) -> Self {
        match first.filter(|first| self.contains(first)) {
            Some(first) => self.iter_from(first.number).cloned().collect(),
            None => self.clone(),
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

#[cfg(test)]
mod tests {
    use super::*;

    fn append_child(lineage: &mut Lineage) {
        let (parent, reason) = (lineage.get_last(), ChangeReason::OwnerChanged);
        let entry = Generation::new(parent, Sequence::ZERO, Epoch::ZERO, Vec::new(), reason, 0);
        lineage.append_generation(entry);
    }

    #[test]
    fn append_to_a_full_lineage_copies_at_most_two_segments() {
        let mut lineage = Lineage::default();
        (0..RETAINED_GENERATION_COUNT).for_each(|_| append_child(&mut lineage));
        for _ in 0..=SEGMENT_LENGTH {
            let earlier = lineage.clone();
            append_child(&mut lineage);
            assert!(lineage.0.iter().filter(|it| Arc::strong_count(it) == 1).count() <= 2);
            assert_eq!(lineage.count_generations(), RETAINED_GENERATION_COUNT);
            assert_eq!(lineage, Lineage::from_iter(lineage.iter().cloned()));
            assert!(lineage.is_authentic() && !lineage.contains(earlier.get_first().unwrap()));
            assert!(earlier.iter().skip(1).all(|entry| lineage.contains(entry)));
            assert_eq!(lineage.copy_suffix(earlier.get_last()).count_generations(), 2);
        }
    }
}
