//! A volume's histories, and the operator's choice between them.

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    id::Name,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ReplicaState;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeLineage {
    #[schema(value_type = String)]
    pub name: Name,
    /// The id of the head generation.
    pub head: Option<String>,
    /// The union of the replicas' histories and the head, each generation once, by descending
    /// number. They form a tree through `parent_id`; the oldest ones' parents may be absent.
    pub generations: Vec<GenerationInfo>,
    pub replicas: Vec<ReplicaLineage>,
    /// Why a fork or a count of writes is not exact, one sentence each.
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// How a count of writes relates to the number that clients made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CountBound {
    #[default]
    Exact,
    /// The fork is unknown.
    AtLeast,
    /// The count includes the writes that maintain snapshots.
    AtMost,
}

impl CountBound {
    pub fn get_prefix(self) -> &'static str {
        match self {
            Self::Exact => "",
            Self::AtLeast => "at least ",
            Self::AtMost => "at most ",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GenerationInfo {
    pub id: String,
    pub number: u64,
    /// Null for generation 1.
    pub parent_id: Option<String>,
    /// The last write before this generation.
    #[schema(value_type = u64)]
    pub start_sequence: Sequence,
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    #[schema(value_type = Vec<String>)]
    pub members: Vec<Name>,
    /// For example "created", "member removed" or "forced".
    pub reason: String,
    pub is_forced: bool,
    /// It is the head or one of its ancestors.
    pub is_head_ancestor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Current,
    /// It holds the head, but nothing proves that it has every acknowledged write.
    Unproven,
    Behind,
    Blank,
    Diverged,
    /// No reachable replica holds the head.
    Pending,
    MetadataOutdated,
    /// Its node did not answer.
    Unreachable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaLineage {
    #[schema(value_type = String)]
    pub node: Name,
    pub state: ReplicaState,
    pub verdict: Verdict,
    /// Why it got that verdict.
    pub reason: String,
    /// Null if it is unreachable or blank.
    pub position: Option<ReplicaPosition>,
    /// This stays set while its node is down.
    pub is_quarantined: bool,
    /// Its writes since the histories forked, which are lost if the other side is kept. Null without
    /// a fork, or if unknown.
    pub writes_since_fork: Option<u64>,
    #[serde(default)]
    pub count_bound: CountBound,
    /// The last generation that it shares with the other side. Null without a fork, or if unknown.
    #[serde(default)]
    pub fork_generation_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaPosition {
    /// Its last generation. Its history is that generation's ancestry.
    pub generation_id: String,
    pub generation_number: u64,
    /// Its last write.
    #[schema(value_type = u64)]
    pub sequence: Sequence,
    /// The last write that it knows to be acknowledged.
    #[schema(value_type = u64)]
    pub acked_sequence: Sequence,
    /// A resync was interrupted or is running, so its content may not match its position.
    pub is_resyncing: bool,
}

/// What the volume loses if the history of `node` is kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChoicePreview {
    #[schema(value_type = String)]
    pub volume: Name,
    #[schema(value_type = String)]
    pub node: Name,
    pub position: ReplicaPosition,
    /// The replica is not current, so keeping it takes a forced generation.
    pub needs_promotion: bool,
    /// Replicas that hold writes which `node` lacks. A promotion quarantines them, and a
    /// resolution erases them.
    pub discarded: Vec<DiscardedHistory>,
    /// The snapshots that the volume or a diverged replica has, and that `node` lacks or cannot serve.
    #[serde(default)]
    pub lost_snapshots: Vec<String>,
    /// Further risks, one sentence each, such as replicas that did not answer.
    pub warnings: Vec<String>,
    /// Identifies the positions above, for `ConfirmChoice`.
    pub token: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiscardedHistory {
    #[schema(value_type = String)]
    pub node: Name,
    /// Null if unknown.
    pub position: Option<ReplicaPosition>,
    /// The last write that it shares with the kept history. Null if unknown.
    #[schema(value_type = Option<u64>)]
    pub fork_sequence: Option<Sequence>,
    /// The number of its writes after that one. Null if unknown.
    pub write_count: Option<u64>,
    #[serde(default)]
    pub count_bound: CountBound,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmChoice {
    /// From `ChoicePreview`. The request is refused if any position has changed since.
    pub token: String,
}
