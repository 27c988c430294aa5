//! Differences between two scrapes of a set of daemons.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::local_cluster::{ClusterError, Process};

const STAGE_METRIC: &str = "mirrorvol_write_stage_seconds";

/// Each series' sum over the daemons, by its name and labels.
#[derive(Debug, Default)]
pub struct Scrape(BTreeMap<String, f64>);

#[derive(Debug, PartialEq, Serialize)]
pub struct StageSummary {
    pub count: u64,
    pub mean_ms: f64,
    /// The upper bound of the quantile's bucket.
    pub p99_ms: f64,
}

impl Scrape {
    pub fn read(processes: &[&Process]) -> Result<Self, ClusterError> {
        let mut scrape = Self::default();
        for process in processes {
            scrape.add_text(&process.scrape_metrics()?);
        }
        Ok(scrape)
    }

    fn add_text(&mut self, text: &str) {
        let samples = text.lines().filter(|line| !line.starts_with('#'));
        for (series, value) in samples.filter_map(|line| line.rsplit_once(' ')) {
            *self.0.entry(series.to_owned()).or_default() += value.parse().unwrap_or(0.0);
        }
    }

    pub fn subtract(&self, start: &Self) -> Self {
        let differences =
            self.0.iter().map(|(series, value)| (series.clone(), value - start.get_value(series)));
        Self(differences.collect())
    }

    /// A counter with labels does not exist until its first event, so a missing series is 0.
    pub fn get_value(&self, series: &str) -> f64 {
        self.0.get(series).copied().unwrap_or_default()
    }

    /// Returns the stages that have samples, by name.
    pub fn summarize_stages(&self) -> BTreeMap<String, StageSummary> {
        let mut buckets_by_stage: BTreeMap<&str, Vec<(f64, f64)>> = BTreeMap::new();
        for (series, &cumulative_count) in &self.0 {
            let find_label = |name| series.split_once(name)?.1.split('"').next();
            if series.starts_with(STAGE_METRIC)
                && let Some(stage) = find_label("stage=\"")
                && let Some(Ok(bound)) = find_label("le=\"").map(str::parse)
            {
                buckets_by_stage.entry(stage).or_default().push((bound, cumulative_count));
            }
        }
        let summaries = buckets_by_stage.into_iter().filter_map(|(stage, buckets)| {
            let get_total =
                |suffix| self.get_value(&format!("{STAGE_METRIC}_{suffix}{{stage=\"{stage}\"}}"));
            let count = get_total("count");
            let bounds = buckets.iter().filter(|bucket| bucket.1 >= 0.99 * count);
            let summary = StageSummary {
                count: count as u64,
                mean_ms: get_total("sum") / count * 1e3,
                p99_ms: bounds.map(|bucket| bucket.0).fold(f64::INFINITY, f64::min) * 1e3,
            };
            (count > 0.0).then(|| (stage.to_owned(), summary))
        });
        summaries.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_are_summarized_between_two_scrapes() {
        let create_scrape = |fast_count: u32, slow_count: u32, total_seconds: f64| {
            let (mut scrape, count) = (Scrape::default(), fast_count + slow_count);
            scrape.add_text(&format!(
                "# TYPE {STAGE_METRIC} histogram\n\
                 {STAGE_METRIC}_sum{{stage=\"commit\"}} {total_seconds}\n\
                 {STAGE_METRIC}_count{{stage=\"commit\"}} {count}\n\
                 {STAGE_METRIC}_bucket{{le=\"0.001\",stage=\"commit\"}} {fast_count}\n\
                 {STAGE_METRIC}_bucket{{le=\"0.5\",stage=\"commit\"}} {count}\n\
                 {STAGE_METRIC}_bucket{{le=\"+Inf\",stage=\"commit\"}} {count}\n"
            ));
            scrape
        };
        let (start, end) = (create_scrape(1000, 0, 0.5), create_scrape(1098, 2, 1.0));
        assert_eq!(end.summarize_stages()["commit"].p99_ms, 1.0);
        let expected = StageSummary { count: 100, mean_ms: 5.0, p99_ms: 500.0 };
        assert_eq!(end.subtract(&start).summarize_stages()["commit"], expected);
        assert!(end.subtract(&end).summarize_stages().is_empty());
    }
}
