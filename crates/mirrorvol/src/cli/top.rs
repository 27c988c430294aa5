//! `mirrorvol volume top`.

use anyhow::Result;
use clap::{
    Args,
    builder::{PossibleValuesParser, TypedValueParser},
};
use mirrorvol_api::{LoadOrder, LoadQuery, OperationLoad, VolumeLoad, routes};

use super::{
    Context,
    format::{build_row, format_bytes, format_list, format_optional, render_table},
};

#[derive(Args)]
pub struct TopOptions {
    /// The value that is highest in the first row
    #[arg(long, default_value = "requests", value_parser = build_order_parser())]
    sort: LoadOrder,
    /// Only volumes whose name contains this text
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// At most this many volumes
    #[arg(long, default_value = "20", value_name = "COUNT")]
    limit: usize,
}

fn build_order_parser() -> impl TypedValueParser<Value = LoadOrder> {
    PossibleValuesParser::new(["requests", "bytes", "latency", "throttled"])
        .try_map(|name| serde_json::from_value(name.into()))
}

pub async fn print_top(context: &Context, options: TopOptions) -> Result<()> {
    let TopOptions { sort, search, limit } = options;
    let query = LoadQuery { sort, search, limit: Some(limit) };
    let load = context.api.call_route(routes::GET_LOAD, &[], &query).await?;
    if !load.silent_gateways.is_empty() {
        let gateways = format_list(&load.silent_gateways);
        eprintln!("warning: the volumes of gateways that did not answer are missing: {gateways}");
    }
    context.print_result(&load.volumes, |volumes| render_loads(volumes))
}

fn render_loads(volumes: &[VolumeLoad]) -> String {
    if volumes.is_empty() {
        return "No volume completed a request in the last 2 s.".into();
    }
    let build_cells = |load: &OperationLoad| {
        let latency = match load.p99_latency_micros {
            0 => "-".into(),
            micros => format!("{:.2} ms", micros as f64 / 1000.0),
        };
        build_row![load.requests_per_second, format_bytes(load.bytes_per_second), latency]
    };
    let rows =
        volumes.iter().map(|VolumeLoad { name, gateway, read, write, throttled_percent }| {
            let throttled = format_optional(throttled_percent.map(|percent| format!("{percent}%")));
            let totals = build_row![read.errors_per_second + write.errors_per_second, throttled];
            [build_row![name, gateway], build_cells(read), build_cells(write), totals].concat()
        });
    let header = [
        "NAME",
        "GATEWAY",
        "READS/S",
        "READ/S",
        "READ P99",
        "WRITES/S",
        "WRITTEN/S",
        "WRITE P99",
        "ERRORS/S",
        "THROTTLED",
    ];
    render_table(&header, rows)
}
