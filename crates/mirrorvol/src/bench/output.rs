//! Prints a load report as tables or JSON.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    ops::Range,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use comfy_table::{CellAlignment, Table, presets};
use mirrorvol_bench::report::{Operation, Report, Summary};
use serde::Serialize;

pub const TOTAL_GROUP: &str = "all";

#[derive(clap::Args)]
#[command(next_help_heading = "Output")]
pub struct OutputOptions {
    /// Save the report as JSON, with its histograms
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Also print a row for each second
    #[arg(long)]
    per_second: bool,
}

pub struct Output {
    file: Option<File>,
    has_second_rows: bool,
    has_total: bool,
    is_json: bool,
}

/// Summaries by group and operation.
type Summaries<'a> = BTreeMap<&'a str, BTreeMap<Operation, Summary>>;

#[derive(Serialize)]
struct Document<'a> {
    summary: &'a Summaries<'a>,
    scheduling_lag_p99_ms: f64,
    /// By start, in Unix milliseconds.
    seconds: &'a BTreeMap<u64, Summaries<'a>>,
    /// `mirrorvol bench report` reads only these fields.
    #[serde(flatten)]
    report: &'a Report,
}

impl OutputOptions {
    /// Creates the file at once, so that a bad path does not cost a run.
    pub fn open_output(&self, is_json: bool) -> Result<Output> {
        let create_file = |path: &PathBuf| {
            ensure!(path != "-", "--output needs a file; --json prints the report as JSON");
            File::create(path).with_context(|| format!("cannot create {}", path.display()))
        };
        Ok(Output {
            file: self.output.as_ref().map(create_file).transpose()?,
            has_second_rows: self.per_second,
            has_total: true,
            is_json,
        })
    }
}

impl Output {
    /// For a report whose groups measure the same requests.
    pub fn omit_total(self) -> Self {
        Self { has_total: false, ..self }
    }

    /// Fails if the report has a wrong answer or a failed request.
    pub fn write_report(self, report: &Report, window_unix_ms: Range<u64>) -> Result<()> {
        let series = report.list_series();
        let summarize = |window: &Range<u64>| {
            let mut summaries = summarize_series(report, &series, window);
            summaries.retain(|group, _| self.has_total || *group != TOTAL_GROUP);
            summaries
        };
        let summary = summarize(&window_unix_ms);
        let seconds = (window_unix_ms.start / 1000..window_unix_ms.end.div_ceil(1000))
            .map(|second| {
                let start_ms = second * 1000;
                let window =
                    start_ms.max(window_unix_ms.start)..window_unix_ms.end.min(start_ms + 1000);
                (start_ms, summarize(&window))
            })
            .collect();
        let scheduling_lag_p99_ms =
            report.get_scheduling_lag(&window_unix_ms).get_quantile_ms(0.99);
        let json = serde_json::to_string(&Document {
            summary: &summary,
            scheduling_lag_p99_ms,
            seconds: &seconds,
            report,
        })?;
        if let Some(mut file) = self.file {
            writeln!(file, "{json}").context("cannot write the --output file")?;
        }

        let mut stdout = io::stdout().lock();
        if self.is_json {
            writeln!(stdout, "{json}")?;
        } else {
            let mut rows = Vec::new();
            for (unix_ms, summaries) in seconds.iter().filter(|_| self.has_second_rows) {
                rows.extend(label_summaries(&format!("{} ", unix_ms / 1000), summaries));
            }
            rows.extend(label_summaries("", &summary));
            writeln!(
                stdout,
                "{}\n{}",
                format_summaries(rows),
                describe_verification(report, &window_unix_ms)
            )?;
        }
        Ok(report.check_success()?)
    }
}

/// Lists single groups only if there are several.
fn summarize_series<'a>(
    report: &Report,
    series: &[(&'a str, Operation)],
    window_unix_ms: &Range<u64>,
) -> Summaries<'a> {
    let has_several_groups = series.iter().any(|(group, _)| *group != series[0].0);
    let mut summaries = Summaries::new();
    for &(group, operation) in series {
        let total = summaries.entry(TOTAL_GROUP).or_default().entry(operation);
        total.or_insert_with(|| report.summarize(window_unix_ms, None, operation));
        if has_several_groups {
            summaries
                .entry(group)
                .or_default()
                .insert(operation, report.summarize(window_unix_ms, Some(group), operation));
        }
    }
    summaries
}

fn label_summaries<'a>(
    prefix: &str,
    summaries: &'a Summaries,
) -> Vec<(String, Operation, &'a Summary)> {
    let rows = summaries.iter().flat_map(|(group, operations)| {
        operations
            .iter()
            .map(move |(operation, summary)| (format!("{prefix}{group}"), *operation, summary))
    });
    rows.collect()
}

/// Formats one row for each labeled summary.
pub fn format_summaries(rows: Vec<(String, Operation, &Summary)>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.set_header([
        "",
        "",
        "req/s",
        "MiB/s",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "worst 1 s p99",
        "stall ms",
        "failed",
    ]);
    for (label, operation, summary) in rows {
        let mut row = vec![
            label,
            format!("{operation:?}").to_lowercase(),
            format!("{:.0}", summary.requests_per_second),
            format!("{:.1}", summary.bytes_per_second / f64::from(1 << 20)),
        ];
        let latencies = [
            summary.p50_ms,
            summary.p99_ms,
            summary.p999_ms,
            summary.max_ms,
            summary.worst_second_p99_ms,
            summary.longest_stall_ms,
        ];
        row.extend(latencies.map(|latency_ms| format!("{latency_ms:.2}")));
        row.push(summary.failed_count.to_string());
        table.add_row(row);
    }
    table
        .column_iter_mut()
        .skip(2)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}

pub fn describe_verification(report: &Report, window_unix_ms: &Range<u64>) -> String {
    let lag = report.get_scheduling_lag(window_unix_ms);
    let mut text = format!(
        "Generator lag, included above: p50 {:.3} ms, p99 {:.3} ms, max {:.3} ms\nWrong answers: {}. Failed requests: {}. Read back afterwards: {} MiB.",
        lag.get_quantile_ms(0.5),
        lag.get_quantile_ms(0.99),
        lag.get_quantile_ms(1.0),
        report.wrong_answers.count,
        report.failures.count,
        report.read_back_bytes >> 20,
    );
    if report.unverified_sector_count > 0 {
        text += &format!(
            "\n{} sectors were read before their first write and not verified; use --prefill or --expect-zeros.",
            report.unverified_sector_count
        );
    }
    text
}
