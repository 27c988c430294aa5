//! Bounds the rate of each source of log lines, so that none fills a disk or makes the system's
//! journal drop the lines of others.

use std::{
    collections::HashMap,
    fmt::{Debug, Write},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{Layer, layer::Context};

const INTERVAL: Duration = Duration::from_secs(10);
const MAX_LINE_COUNT: u64 = 100;
/// A source is one statement with one value for each of these fields.
const SOURCE_FIELDS: [&str; 7] =
    ["volume", "snapshot", "export", "attachment", "node", "kind", "source"];
/// Beyond this many in an interval, the new sources of a statement count as one.
const MAX_SOURCE_COUNT: usize = 100_000;
/// The lines with this field record an operator's commands, and are never omitted.
const ACTOR_FIELD: &str = "actor";

#[derive(Default)]
struct Counts {
    start_time: Option<Instant>,
    line_counts: HashMap<String, u64>,
    /// Those that no summary has reported yet.
    omitted_counts: HashMap<String, u64>,
}

#[derive(Default)]
pub struct LogLimit(Arc<Mutex<Counts>>);

impl LogLimit {
    fn admit_line(&self, statement: &str, fields: &str, now: Instant) -> bool {
        let mut counts = self.0.lock();
        if counts.start_time.is_none_or(|time| now >= time + INTERVAL) {
            (counts.start_time, counts.line_counts) = (Some(now), HashMap::new());
        }
        let mut source = format!("{statement}{fields}");
        if counts.line_counts.len() >= MAX_SOURCE_COUNT && !counts.line_counts.contains_key(&source)
        {
            source = statement.into();
        }
        let line_count = counts.line_counts.entry(source.clone()).or_default();
        *line_count += 1;
        if *line_count <= MAX_LINE_COUNT {
            return true;
        }
        // Without the thread that empties them, the counts would grow.
        if !counts.omitted_counts.is_empty() || self.schedule_summary() {
            *counts.omitted_counts.entry(source).or_default() += 1;
        }
        false
    }

    /// Returns whether the thread has started.
    fn schedule_summary(&self) -> bool {
        let counts = self.0.clone();
        let log_summary = move || {
            thread::sleep(INTERVAL);
            let omitted_counts = std::mem::take(&mut counts.lock().omitted_counts);
            for (source, count) in omitted_counts {
                tracing::warn!(source, "omitted {count} log lines");
            }
        };
        thread::Builder::new().name("log-summary".into()).spawn(log_summary).is_ok()
    }
}

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        // An operator has asked for the lines of the more verbose levels.
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let (mut fields, mut has_actor) = (String::new(), false);
        event.record(&mut |field: &Field, value: &dyn Debug| {
            has_actor |= field.name() == ACTOR_FIELD;
            if SOURCE_FIELDS.contains(&field.name()) {
                let _ = write!(fields, " {field}={value:?}");
            }
        });
        has_actor || self.admit_line(event.metadata().name(), &fields, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tracing_subscriber::prelude::*;

    use super::*;

    struct LineCounter(Arc<AtomicU64>);

    impl<S: Subscriber> Layer<S> for LineCounter {
        fn on_event(&self, _: &Event, _: Context<S>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn flood_of_one_volume_omits_no_line_of_another_volume_or_of_an_operator() {
        // The interval cannot end during the test.
        let start_time = Some(Instant::now() + Duration::from_hours(1));
        let limit = LogLimit(Arc::new(Counts { start_time, ..Counts::default() }.into()));
        let count = Arc::<AtomicU64>::default();
        let subscriber =
            tracing_subscriber::registry().with(LineCounter(count.clone())).with(limit);
        let count_lines = |volume: &str, actor: Option<&str>, line_count| {
            (0..line_count).for_each(|block| tracing::warn!(volume, actor, block, "corrupt"));
            count.swap(0, Relaxed)
        };
        tracing::subscriber::with_default(subscriber, || {
            assert_eq!(count_lines("busy", None, 5000), MAX_LINE_COUNT);
            assert_eq!(count_lines("quiet", None, 3), 3);
            assert_eq!(count_lines("busy", Some("admin"), 500), 500);
        });
    }

    #[test]
    fn omitted_lines_are_counted_and_the_next_interval_admits_the_source_again() {
        let (limit, now) = (LogLimit::default(), Instant::now());
        (0..MAX_LINE_COUNT + 7).for_each(|_| _ = limit.admit_line("statement", "", now));
        assert_eq!(limit.0.lock().omitted_counts["statement"], 7);
        assert!(!limit.admit_line("statement", "", now + INTERVAL / 2));
        assert!(limit.admit_line("statement", "", now + INTERVAL));
    }
}
