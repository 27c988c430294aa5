//! Text output: tables, quantities and progress bars.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context as _, Result};
use comfy_table::{Cell, Color, Row, Table, presets};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use serde::Serialize;

/// Unlike `println!`, it does not panic. `main` recognizes a broken pipe without a context.
pub fn print_line(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(error.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Aligns the columns, without borders. An empty `header` is left out.
pub fn render_table(header: &[&str], rows: impl IntoIterator<Item: Into<Row>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    if !header.is_empty() {
        table.set_header(header);
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Builds a table row from values that convert to cells.
macro_rules! build_row {
    ($($value:expr),* $(,)?) => { vec![$(comfy_table::Cell::from($value)),*] };
}
pub(super) use build_row;

/// Returns the name that a state has in JSON.
pub fn format_state(state: impl Serialize) -> String {
    let value = serde_json::to_value(state).expect("states are unit variants");
    value.as_str().expect("a unit variant is a string").to_owned()
}

pub fn build_state_cell(state: impl Serialize) -> Cell {
    let name = format_state(state);
    let color = match name.as_str() {
        "healthy" | "in_sync" | "up" | "current" => Color::Green,
        "degraded" | "behind" | "resyncing" | "blank" | "pending" | "removed" => Color::Yellow,
        _ => Color::Red,
    };
    Cell::new(name).fg(color)
}

pub fn format_bytes(bytes: u64) -> String {
    HumanBytes(bytes).to_string()
}

pub fn format_time(unix_millis: u64) -> String {
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + Duration::from_millis(unix_millis))
        .to_string()
}

pub fn format_seconds(seconds: u64) -> String {
    humantime::format_duration(Duration::from_secs(seconds)).to_string()
}

pub fn format_percent(part: u64, total: u64) -> String {
    format!("{}%", (u128::from(part) * 100).checked_div(total.into()).unwrap_or(0))
}

/// `noun` has a regular plural.
pub fn format_count(count: impl TryInto<u8> + ToString + Copy, noun: &str) -> String {
    let suffix = if matches!(count.try_into(), Ok(1)) { "" } else { "s" };
    format!("{} {noun}{suffix}", count.to_string())
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

pub fn format_list(values: impl IntoIterator<Item: ToString>) -> String {
    values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>().join(", ")
}

/// Like `format_list`, for a list that may have hundreds of entries.
pub fn format_names(names: &[String]) -> String {
    const MAX_LISTED_NAMES: usize = 20;
    let text = format_list(names.iter().take(MAX_LISTED_NAMES));
    match names.len().saturating_sub(MAX_LISTED_NAMES) {
        0 => text,
        omitted_count => format!("{text} and {omitted_count} more"),
    }
}

/// The bar is drawn on standard error, if that is a terminal.
pub fn start_progress_bar(length: u64, detail_template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{wide_bar}} {detail_template}"));
    ProgressBar::new(length).with_style(style.expect("the templates are constants"))
}

pub fn start_transfer_bar(size_bytes: u64) -> ProgressBar {
    start_progress_bar(size_bytes, "{bytes} of {total_bytes}, {bytes_per_sec}, {eta} remaining")
}
