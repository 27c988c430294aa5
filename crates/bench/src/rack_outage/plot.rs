//! Draws write latency and remaining resync work over time, as SVG.

use plotters::{coord::Shift, prelude::*};

use super::{AFFECTED_GROUP, Outcome};
use crate::report::Operation;

const WINDOW_MS: u64 = 500;
const GOAL_MS: f64 = 10.0;
const MIN_LATENCY_MS: f64 = 0.1;
const FONT: (&str, i32) = ("sans-serif", 16);
const PRIMARY_COLOR: RGBColor = RGBColor(0, 114, 178);
const SECONDARY_COLOR: RGBColor = RGBColor(150, 150, 150);
const ACCENT_COLOR: RGBColor = RGBColor(213, 94, 0);
const OUTAGE_COLOR: RGBColor = RGBColor(253, 232, 222);
const RESYNC_COLOR: RGBColor = RGBColor(224, 240, 250);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
pub type PlotError = DrawingAreaErrorKind<std::io::Error>;

/// The phase boundaries, in seconds since the start of the load.
struct Timeline {
    start_unix_ms: u64,
    failure: f64,
    resync: f64,
    recovered: f64,
    end: f64,
}

impl Timeline {
    fn new(outcome: &Outcome) -> Self {
        let start_unix_ms = outcome.phases[0].window_unix_ms.start;
        let [failure, resync, recovered, end] = [0, 2, 3, 4].map(|index| {
            (outcome.phases[index].window_unix_ms.end - start_unix_ms) as f64 / 1000.0
        });
        Self { start_unix_ms, failure, resync, recovered, end }
    }

    fn get_seconds(&self, unix_ms: u64) -> f64 {
        unix_ms.saturating_sub(self.start_unix_ms) as f64 / 1000.0
    }

    fn get_shading(&self, bottom: f64, top: f64) -> [Rectangle<(f64, f64)>; 2] {
        [
            Rectangle::new([(self.failure, bottom), (self.resync, top)], OUTAGE_COLOR.filled()),
            Rectangle::new([(self.resync, bottom), (self.recovered, top)], RESYNC_COLOR.filled()),
        ]
    }
}

pub fn draw_plot(outcome: &Outcome) -> Result<String, PlotError> {
    let mut svg = String::new();
    {
        let root = SVGBackend::with_string(&mut svg, (960, 600)).into_drawing_area();
        root.fill(&WHITE)?;
        let title = format!(
            "Rack outage: {} affected volumes, {:.0} writes/s",
            outcome.affected_volume_count, outcome.phases[0].write.requests_per_second
        );
        let (upper, lower) = root.titled(&title, ("sans-serif", 22))?.split_vertically(340);
        let timeline = Timeline::new(outcome);
        draw_latency(&upper, outcome, &timeline)?;
        draw_remaining_work(&lower, outcome, &timeline)?;
        root.present()?;
    }
    Ok(svg)
}

fn create_chart_builder<'a, 'b>(area: &'a Area<'b>) -> ChartBuilder<'a, 'a, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(12).margin_right(24).y_label_area_size(72);
    builder
}

fn draw_legend<'a, 'b: 'a>(
    chart: &mut ChartContext<'a, SVGBackend<'b>, impl CoordTranslate>,
) -> Result<(), PlotError> {
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerLeft)
        .label_font(FONT)
        .background_style(WHITE.mix(0.8))
        .draw()
}

fn draw_legend_line(color: RGBColor) -> impl Fn((i32, i32)) -> PathElement<(i32, i32)> {
    move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2))
}

fn draw_latency(area: &Area, outcome: &Outcome, timeline: &Timeline) -> Result<(), PlotError> {
    let window = &outcome.report.window_unix_ms;
    let summaries: Vec<_> = (window.start.next_multiple_of(WINDOW_MS)..window.end)
        .step_by(WINDOW_MS as usize)
        .map(|start_ms| {
            let summary = outcome.report.summarize(
                &(start_ms..start_ms + WINDOW_MS),
                Some(AFFECTED_GROUP),
                Operation::Write,
            );
            (timeline.get_seconds(start_ms + WINDOW_MS / 2), summary)
        })
        .filter(|(seconds, summary)| *seconds <= timeline.end && summary.max_ms > 0.0)
        .collect();
    let latencies = summaries
        .iter()
        .map(|(_, summary)| summary.max_ms)
        .filter(|latency_ms| latency_ms.is_finite());
    let top_ms = latencies.fold(GOAL_MS, f64::max) * 4.0;

    let mut chart = create_chart_builder(area)
        .x_label_area_size(24)
        .build_cartesian_2d(0.0..timeline.end, (MIN_LATENCY_MS..top_ms).log_scale())?;
    chart.draw_series(timeline.get_shading(MIN_LATENCY_MS, top_ms))?;
    let format_tick = |value: &f64| format!("{}", (value * 10.0).round() / 10.0);
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.1))
        .label_style(FONT)
        .x_label_formatter(&format_tick)
        .y_label_formatter(&format_tick)
        .y_desc("write latency (ms)")
        .draw()?;
    for (label, seconds) in [(" rack down", timeline.failure), (" resync", timeline.resync)] {
        chart.draw_series([Text::new(label, (seconds, top_ms * 0.85), FONT)])?;
    }
    let get_points = |select: fn(&crate::report::Summary) -> f64| -> Vec<_> {
        summaries
            .iter()
            .map(|(seconds, summary)| (*seconds, select(summary).clamp(MIN_LATENCY_MS, top_ms)))
            .collect()
    };
    for (label, color, width, points) in [
        ("maximum", SECONDARY_COLOR, 1, get_points(|summary| summary.max_ms)),
        ("p99 goal", ACCENT_COLOR, 1, vec![(0.0, GOAL_MS), (timeline.end, GOAL_MS)]),
        ("p99 per 0.5 s", PRIMARY_COLOR, 2, get_points(|summary| summary.p99_ms)),
    ] {
        chart
            .draw_series(LineSeries::new(points, color.stroke_width(width)))?
            .label(label)
            .legend(draw_legend_line(color));
    }
    draw_legend(&mut chart)
}

fn draw_remaining_work(
    area: &Area,
    outcome: &Outcome,
    timeline: &Timeline,
) -> Result<(), PlotError> {
    let mut chart = create_chart_builder(area)
        .x_label_area_size(48)
        .build_cartesian_2d(0.0..timeline.end, 0.0..105.0)?;
    chart.draw_series(timeline.get_shading(0.0, 105.0))?;
    let format_tick = |value: &f64| format!("{value}");
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.1))
        .label_style(FONT)
        .y_labels(6)
        .x_label_formatter(&format_tick)
        .y_label_formatter(&format_tick)
        .x_desc("time (s)")
        .y_desc("remaining (%)")
        .draw()?;

    let (mut replica_points, mut byte_points) =
        (vec![(timeline.resync, 100.0)], vec![(timeline.resync, 100.0)]);
    for sample in &outcome.resync_samples {
        let get_point = |part: u64, total: u64| {
            (timeline.get_seconds(sample.unix_ms), 100.0 * part as f64 / total.max(1) as f64)
        };
        replica_points.push(get_point(
            sample.out_of_sync_replica_count as u64,
            outcome.affected_volume_count as u64,
        ));
        byte_points.push(get_point(
            outcome.copied_bytes.saturating_sub(sample.received_bytes),
            outcome.copied_bytes,
        ));
    }
    for (label, color, points) in [
        (
            format!("of {} replicas to resync", outcome.affected_volume_count),
            PRIMARY_COLOR,
            replica_points,
        ),
        (format!("of {} MiB to copy", outcome.copied_bytes >> 20), ACCENT_COLOR, byte_points),
    ] {
        chart
            .draw_series(LineSeries::new(points, color.stroke_width(2)))?
            .label(label)
            .legend(draw_legend_line(color));
    }
    draw_legend(&mut chart)
}
