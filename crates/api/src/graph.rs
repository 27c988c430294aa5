//! The layout of a volume's histories as a graph, for the command line and the web page.
//!
//! Rows run from newest to oldest. A branch's rows are contiguous, one lane to the right of the
//! branch that it forked from, and every lane to the left of a row is occupied by a line.

use std::collections::BTreeMap;

use mirrorvol_core::{counter::Sequence, id::Name};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CountBound, GenerationInfo, ReplicaLineage, Verdict, VolumeLineage};

/// By default, this many of each branch's newest generations are never omitted.
pub const RECENT_GENERATION_COUNT: usize = 12;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LineageGraph {
    pub rows: Vec<GraphRow>,
    pub replicas: Vec<ReplicaLineage>,
    #[serde(default)]
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GraphRow {
    pub lane: usize,
    /// It is the newest row of its branch.
    pub is_tip: bool,
    /// It is the oldest row of its branch, which joins the lane to its left unless `lane` is 0.
    pub is_base: bool,
    pub entry: GraphEntry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum GraphEntry {
    Generation {
        generation: GenerationInfo,
        is_head: bool,
        is_fork: bool,
        /// The replicas whose history ends here.
        #[schema(value_type = Vec<String>)]
        nodes: Vec<Name>,
        /// The most writes that one of `nodes` has made since the histories forked.
        writes_since_fork: Option<u64>,
        #[serde(default)]
        count_bound: CountBound,
    },
    /// A quarantined replica whose node does not answer. It is in lane 0 if its fork is unknown.
    UnreachableBranch {
        #[schema(value_type = String)]
        node: Name,
        writes_since_fork: Option<u64>,
        #[serde(default)]
        count_bound: CountBound,
    },
    /// Writes of a diverged replica, made after the point at which the head's history left its
    /// last generation.
    DivergedWrites {
        #[schema(value_type = String)]
        node: Name,
        #[schema(value_type = u64)]
        first_sequence: Sequence,
        #[schema(value_type = u64)]
        last_sequence: Sequence,
        #[serde(default)]
        count_bound: CountBound,
    },
    /// Consecutive generations without a fork, a forced promotion or a replica.
    Omitted { first_number: u64, last_number: u64 },
}

struct Layout<'a> {
    lineage: &'a VolumeLineage,
    /// By parent id. The child that continues its parent's lane is first.
    children: BTreeMap<&'a str, Vec<&'a GenerationInfo>>,
    rows: Vec<GraphRow>,
}

impl LineageGraph {
    /// Omits unremarkable generations, except each branch's `recent_count` newest ones.
    pub fn from_lineage(lineage: VolumeLineage, recent_count: usize) -> Self {
        let mut children = BTreeMap::<&str, Vec<_>>::new();
        children.extend(lineage.generations.iter().map(|entry| (entry.id.as_str(), Vec::new())));
        let mut generations: Vec<_> = lineage.generations.iter().collect();
        generations.sort_by_key(|generation| !generation.is_head_ancestor);
        let mut roots = Vec::new();
        for generation in generations {
            let siblings = generation.parent_id.as_deref().and_then(|id| children.get_mut(id));
            siblings.unwrap_or(&mut roots).push(generation);
        }
        let mut layout = Layout { lineage: &lineage, children, rows: Vec::new() };
        for root in roots {
            layout.add_branch(root, 0, recent_count);
        }
        for entry in layout.list_unreachable_branches(None) {
            layout.add_row(GraphRow { lane: 0, is_tip: true, is_base: true, entry });
        }
        Self { rows: layout.rows, replicas: lineage.replicas, warnings: lineage.warnings }
    }
}

impl<'a> Layout<'a> {
    /// Appends the rows of `base` and its descendants.
    fn add_branch(&mut self, base: &'a GenerationInfo, lane: usize, recent_count: usize) {
        let mut chain = Vec::new();
        let mut next = Some(base);
        while let Some(generation) = next {
            let children = self.children.remove(generation.id.as_str()).unwrap_or_default();
            next = children.first().copied();
            chain.push((generation, children));
        }

        let mut previous_was_fork = false;
        let mut steps = Vec::new();
        for (index, (generation, children)) in chain.iter().enumerate() {
            let (nodes, mut diverged_writes) = self.find_replicas(generation, children.first());
            diverged_writes.extend(self.list_unreachable_branches(Some(&generation.id)));
            let replicas = self.lineage.replicas.iter().filter(|it| nodes.contains(&it.node));
            let longest = replicas.max_by_key(|replica| replica.writes_since_fork);
            let is_head = self.lineage.head.as_ref() == Some(&generation.id);
            let is_fork = children.len() > 1 || !diverged_writes.is_empty();
            let is_shown = index == 0
                || chain.len() - index <= recent_count.max(1)
                || previous_was_fork
                || is_fork
                || is_head
                || generation.is_forced
                || !nodes.is_empty();
            previous_was_fork = is_fork;
            let entry = if is_shown {
                GraphEntry::Generation {
                    generation: (*generation).clone(),
                    is_head,
                    is_fork,
                    nodes,
                    writes_since_fork: longest.and_then(|replica| replica.writes_since_fork),
                    count_bound: longest.map(|replica| replica.count_bound).unwrap_or_default(),
                }
            } else {
                let number = generation.number;
                GraphEntry::Omitted { first_number: number, last_number: number }
            };
            steps.push((entry, diverged_writes));
        }

        for (index, (entry, diverged_writes)) in steps.into_iter().enumerate().rev() {
            for side_branch in chain[index].1.iter().skip(1) {
                self.add_branch(side_branch, lane + 1, recent_count);
            }
            for entry in diverged_writes {
                self.add_row(GraphRow { lane: lane + 1, is_tip: true, is_base: true, entry });
            }
            let is_tip = index + 1 == chain.len();
            self.add_row(GraphRow { lane, is_tip, is_base: index == 0, entry });
        }
    }

    fn list_unreachable_branches(&self, fork_generation_id: Option<&String>) -> Vec<GraphEntry> {
        let replicas = self.lineage.replicas.iter().filter(|replica| {
            replica.is_quarantined
                && replica.verdict == Verdict::Unreachable
                && replica.fork_generation_id.as_ref() == fork_generation_id
        });
        let build_entry = |replica: &ReplicaLineage| GraphEntry::UnreachableBranch {
            node: replica.node.clone(),
            writes_since_fork: replica.writes_since_fork,
            count_bound: replica.count_bound,
        };
        replicas.map(build_entry).collect()
    }

    /// Splits the replicas whose last generation is `generation` into those that end in it, and
    /// those that diverged from its `successor`.
    fn find_replicas(
        &self,
        generation: &GenerationInfo,
        successor: Option<&&GenerationInfo>,
    ) -> (Vec<Name>, Vec<GraphEntry>) {
        let (mut nodes, mut diverged_writes) = (Vec::new(), Vec::new());
        for ReplicaLineage { node, verdict, position, count_bound, .. } in &self.lineage.replicas {
            let position = position.as_ref().filter(|last| last.generation_id == generation.id);
            let Some(last_sequence) = position.map(|position| position.sequence) else { continue };
            match successor.map(|successor| successor.start_sequence) {
                Some(fork) if *verdict == Verdict::Diverged && last_sequence > fork => {
                    diverged_writes.push(GraphEntry::DivergedWrites {
                        node: node.clone(),
                        first_sequence: fork.get_next(),
                        last_sequence,
                        count_bound: *count_bound,
                    });
                }
                _ => nodes.push(node.clone()),
            }
        }
        (nodes, diverged_writes)
    }

    /// A branch's tip and base are never omitted, so adjacent omissions are in one branch.
    fn add_row(&mut self, row: GraphRow) {
        match (self.rows.last_mut().map(|last| &mut last.entry), &row.entry) {
            (
                Some(GraphEntry::Omitted { first_number, .. }),
                GraphEntry::Omitted { first_number: older_number, .. },
            ) => *first_number = *older_number,
            _ => self.rows.push(row),
        }
    }
}
