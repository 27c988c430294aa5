//! A volume's histories as a text graph, newest first.

use mirrorvol_api::{
    CountBound, GraphEntry, GraphRow, LineageGraph, RECENT_GENERATION_COUNT, VolumeLineage,
};

use super::format::{
    build_row, build_state_cell, format_count, format_list, format_optional, format_state,
    render_table,
};

const SHORT_ID_LENGTH: usize = 8;

pub fn render_lineage(lineage: VolumeLineage, shows_all: bool) -> String {
    let recent_count = if shows_all { usize::MAX } else { RECENT_GENERATION_COUNT };
    let graph = LineageGraph::from_lineage(lineage, recent_count);
    let replicas = graph.replicas.iter().map(|replica| {
        let position = replica.position.as_ref();
        let generation =
            position.map(|last| format_generation(last.generation_number, &last.generation_id));
        let reason = replica.reason.strip_prefix(&format!("{}: ", format_state(replica.verdict)));
        build_row![
            &replica.node,
            build_state_cell(replica.verdict),
            format_optional(generation),
            format_optional(position.map(|position| position.sequence)),
            reason.unwrap_or(&replica.reason),
        ]
    });
    let table = render_table(&["NODE", "VERDICT", "GENERATION", "LAST WRITE", "REASON"], replicas);
    let warnings = graph.warnings.iter().map(|warning| format!("Warning: {warning}"));
    [render_graph(&graph.rows), table].into_iter().chain(warnings).collect::<Vec<_>>().join("\n\n")
}

pub fn format_generation(number: u64, id: &str) -> String {
    format!("{number} {id:.SHORT_ID_LENGTH$}")
}

fn render_graph(rows: &[GraphRow]) -> String {
    if rows.is_empty() {
        return "The volume has no generation yet.".into();
    }
    let mut lines = Vec::new();
    for (index, row) in rows.iter().enumerate() {
        if row.lane == 0 && row.is_tip && index > 0 {
            lines.push(
                "~ no reachable replica holds the generations that link these histories".into(),
            );
        }
        let marker = if matches!(row.entry, GraphEntry::Omitted { .. }) { ':' } else { '*' };
        lines.push(format!("{}{marker} {}", "| ".repeat(row.lane), describe_entry(&row.entry)));
        if row.is_base && row.lane > 0 {
            lines.push(format!("{}|/", "| ".repeat(row.lane - 1)));
        }
    }
    lines.join("\n")
}

fn describe_entry(entry: &GraphEntry) -> String {
    match entry {
        GraphEntry::Generation {
            generation,
            is_head,
            is_fork,
            nodes,
            writes_since_fork,
            count_bound,
        } => {
            let marks = [is_head.then_some("HEAD"), is_fork.then_some("FORK")];
            let labels = marks.into_iter().flatten().chain(nodes.iter().map(|node| node.as_str()));
            let labels = format_list(labels);
            format!(
                "{}{} {} after write {}; members {}{}",
                format_generation(generation.number, &generation.id),
                if labels.is_empty() { labels } else { format!(" ({labels})") },
                generation.reason,
                generation.start_sequence,
                format_list(&generation.members),
                describe_fork_writes(*count_bound, *writes_since_fork),
            )
        }
        GraphEntry::UnreachableBranch { node, writes_since_fork, count_bound } => {
            let writes = describe_fork_writes(*count_bound, *writes_since_fork);
            format!("({node}) quarantined and unreachable{writes}")
        }
        GraphEntry::DivergedWrites { node, first_sequence, last_sequence, .. } => {
            format!("({node}) diverged: writes {first_sequence} to {last_sequence}")
        }
        GraphEntry::Omitted { first_number, last_number } => {
            let count = format_count(last_number.saturating_sub(*first_number) + 1, "generation");
            format!("{count} omitted ({first_number} to {last_number}); --all shows them")
        }
    }
}

fn describe_fork_writes(bound: CountBound, write_count: Option<u64>) -> String {
    let prefix = bound.get_prefix();
    let writes = write_count.map(|count| format_count(count, "write"));
    writes.map(|writes| format!("; {prefix}{writes} since the fork")).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use mirrorvol_api::{GenerationInfo, ReplicaLineage, ReplicaPosition, ReplicaState, Verdict};
    use mirrorvol_core::counter::{Epoch, Sequence};

    use super::*;

    /// Generation N of `branch` has the id `{branch}N`. Branch "a" is the head's history.
    fn build_chain(
        branch: &str,
        numbers: RangeInclusive<u64>,
        parent: &str,
    ) -> Vec<GenerationInfo> {
        let first_number = *numbers.start();
        let build_generation = |number| GenerationInfo {
            id: format!("{branch}{number}"),
            number,
            parent_id: Some(format!(
                "{}{}",
                if number == first_number { parent } else { branch },
                number - 1
            )),
            start_sequence: Sequence(number * 10),
            epoch: Epoch(1),
            members: vec!["n".parse().unwrap()],
            reason: "changed".into(),
            is_forced: false,
            is_head_ancestor: branch == "a",
        };
        numbers.map(build_generation).collect()
    }

    fn build_replica(
        node: &str,
        verdict: Verdict,
        generation_id: &str,
        sequence: Sequence,
    ) -> ReplicaLineage {
        let position = ReplicaPosition {
            generation_id: generation_id.into(),
            generation_number: generation_id[1..].parse().unwrap(),
            sequence,
            acked_sequence: sequence,
            is_resyncing: false,
        };
        let (node, state) = (node.parse().unwrap(), ReplicaState::Behind);
        ReplicaLineage {
            node,
            state,
            verdict,
            reason: String::new(),
            position: Some(position),
            is_quarantined: false,
            writes_since_fork: None,
            count_bound: CountBound::Exact,
            fork_generation_id: None,
        }
    }

    fn draw_lineage(
        head: &str,
        chains: &[Vec<GenerationInfo>],
        replicas: Vec<ReplicaLineage>,
        recent_count: usize,
    ) -> String {
        let mut generations = chains.concat();
        generations.sort_by_key(|generation| std::cmp::Reverse(generation.number));
        let (name, head) = ("vm".parse().unwrap(), Some(head.into()));
        let lineage = VolumeLineage { name, head, generations, replicas, warnings: Vec::new() };
        render_graph(&LineageGraph::from_lineage(lineage, recent_count).rows)
    }

    #[test]
    fn longer_diverged_branch_is_drawn_beside_the_head() {
        let chains = [build_chain("b", 2..=3, "a"), build_chain("a", 1..=2, "a")];
        let replicas = vec![
            build_replica("x", Verdict::Current, "a2", Sequence(25)),
            build_replica("y", Verdict::Diverged, "b3", Sequence(35)),
        ];
        let expected = "\
* 2 a2 (HEAD, x) changed after write 20; members n
| * 3 b3 (y) changed after write 30; members n
| * 2 b2 changed after write 20; members n
|/
* 1 a1 (FORK) changed after write 10; members n";
        assert_eq!(draw_lineage("a2", &chains, replicas, 5), expected);
    }

    #[test]
    fn writes_past_the_fork_form_a_branch_only_if_diverged() {
        let replicas = vec![
            build_replica("x", Verdict::Behind, "a1", Sequence(22)),
            build_replica("y", Verdict::Diverged, "a1", Sequence(27)),
        ];
        let expected = "\
* 2 a2 (HEAD) changed after write 20; members n
| * (y) diverged: writes 21 to 27
|/
* 1 a1 (FORK, x) changed after write 10; members n";
        assert_eq!(draw_lineage("a2", &[build_chain("a", 1..=2, "a")], replicas, 5), expected);
    }

    #[test]
    fn long_histories_keep_their_fork_and_replicas() {
        let chains = [build_chain("a", 1..=10_000, "a"), build_chain("b", 501..=4000, "a")];
        let replicas = vec![
            build_replica("x", Verdict::Behind, "a7000", Sequence(70_000)),
            build_replica("y", Verdict::Diverged, "b4000", Sequence(40_000)),
        ];
        let expected = "\
* 10000 a10000 (HEAD) changed after write 100000; members n
: 2999 generations omitted (7001 to 9999); --all shows them
* 7000 a7000 (x) changed after write 70000; members n
: 6498 generations omitted (502 to 6999); --all shows them
* 501 a501 changed after write 5010; members n
| * 4000 b4000 (y) changed after write 40000; members n
| : 3498 generations omitted (502 to 3999); --all shows them
| * 501 b501 changed after write 5010; members n
|/
* 500 a500 (FORK) changed after write 5000; members n
: 498 generations omitted (2 to 499); --all shows them
* 1 a1 changed after write 10; members n";
        assert_eq!(draw_lineage("a10000", &chains, replicas.clone(), 1), expected);
        assert_eq!(draw_lineage("a10000", &chains, replicas, usize::MAX).lines().count(), 13_501);
    }

    #[test]
    fn histories_without_a_retained_ancestor_are_separated() {
        let chains = [build_chain("a", 9000..=9000, "a"), build_chain("b", 3..=3, "b")];
        let expected = "\
* 9000 a9000 (HEAD) changed after write 90000; members n
~ no reachable replica holds the generations that link these histories
* 3 b3 changed after write 30; members n";
        assert_eq!(draw_lineage("a9000", &chains, Vec::new(), 5), expected);
    }
}
