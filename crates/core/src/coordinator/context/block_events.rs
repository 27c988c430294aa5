//! Bounds the events about single blocks, of which one corrupt replica can cause millions.

use std::{collections::BTreeMap, time::Duration};

use crate::coordinator::interface::{Event, ReportedBlocks};
use crate::id::Name;

const SUMMARY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Source {
    Corruption(Name),
    Repair,
}

#[derive(Clone, Hash)]
struct Interval {
    end_time: Duration,
    omitted_count: u64,
}

/// Passes the first event of each source in an interval, and counts the others for one summary.
#[derive(Clone, Default, Hash)]
pub struct BlockEvents(BTreeMap<Source, Interval>);

impl BlockEvents {
    /// Returns whether `event` is to be reported by itself.
    pub fn admit_event(&mut self, event: &Event, now: Duration) -> bool {
        let source = match event {
            Event::CorruptionFound { node, .. } => Source::Corruption(node.clone()),
            Event::BlockRepaired { .. } => Source::Repair,
            _ => return true,
        };
        let first = Interval { end_time: now + SUMMARY_INTERVAL, omitted_count: 0 };
        let entry = self.0.entry(source).and_modify(|it| it.omitted_count += 1);
        entry.or_insert(first).omitted_count == 0
    }

    /// Ends the intervals that last until `time` at most.
    pub fn take_summaries(&mut self, time: Duration) -> impl Iterator<Item = Event> {
        let ended = self.0.extract_if(.., move |_, interval| interval.end_time <= time);
        ended.filter(|(_, it)| it.omitted_count > 0).map(|(source, interval)| {
            let blocks = ReportedBlocks::Further { block_count: interval.omitted_count };
            match source {
                Source::Corruption(node) => Event::CorruptionFound { node, blocks },
                Source::Repair => Event::BlockRepaired { blocks },
            }
        })
    }
}
