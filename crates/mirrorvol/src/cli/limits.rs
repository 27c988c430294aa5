//! `mirrorvol volume limits`, and the same options of `volume create`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use mirrorvol_api::{BurstLimit, SetLimits, VolumeLimits, routes};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{format_bytes, format_list},
    parse_duration, parse_rate,
};

#[derive(Args)]
pub struct LimitOptions {
    /// Requests per second, or "unlimited"
    #[arg(long, value_name = "COUNT", value_parser = |text: &str| parse_limit(text, "unlimited", parse_count))]
    iops: Option<Limit>,
    /// Bytes per second, such as 100MiB, or "unlimited"
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_limit(text, "unlimited", parse_rate))]
    bandwidth: Option<Limit>,
    /// Requests per second while the volume has credits, which it earns below --iops, or "none"
    #[arg(long, value_name = "COUNT", value_parser = |text: &str| parse_limit(text, "none", parse_count))]
    burst_iops: Option<Limit>,
    /// For how long full credits allow --burst-iops
    #[arg(long, value_name = "DURATION", default_value = "1min", requires = "burst_iops", value_parser = parse_seconds)]
    burst_duration: u64,
}

/// `None` removes the limit.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn parse_count(text: &str) -> Result<u64, String> {
    text.parse().map_err(|cause| format!("{cause}; use a whole number"))
}

fn parse_seconds(text: &str) -> Result<u64, String> {
    let duration = parse_duration(text)?;
    (duration.subsec_nanos() == 0).then_some(duration.as_secs()).ok_or("use whole seconds".into())
}

fn parse_limit(
    text: &str,
    removal_keyword: &str,
    parse: fn(&str) -> Result<u64, String>,
) -> Result<Limit, String> {
    Ok(Limit(if text == removal_keyword { None } else { Some(parse(text)?) }))
}

impl LimitOptions {
    /// An omitted option is no limit.
    pub fn build_limits(&self) -> VolumeLimits {
        let [requests_per_second, bytes_per_second, burst_rate] =
            [self.iops, self.bandwidth, self.burst_iops].map(|option| option?.0);
        let duration_seconds = self.burst_duration;
        let burst = burst_rate
            .map(|requests_per_second| BurstLimit { requests_per_second, duration_seconds });
        VolumeLimits { requests_per_second, bytes_per_second, burst }
    }
}

/// Keeps each limit for which no option is given.
pub async fn set_limits(context: &Context, name: &Name, options: LimitOptions) -> Result<()> {
    let mut limits = context.api.fetch_value(routes::GET_VOLUME, &[name]).await?.limits;
    if options.iops.or(options.bandwidth).or(options.burst_iops).is_some() {
        let VolumeLimits { requests_per_second, bytes_per_second, burst } = options.build_limits();
        let request = SetLimits {
            requests_per_second,
            bytes_per_second,
            keeps_request_limit: options.iops.is_none(),
            keeps_byte_limit: options.bandwidth.is_none(),
            burst,
            removes_burst: options.burst_iops.is_some() && burst.is_none(),
        };
        limits = context.api.call_route(routes::SET_LIMITS, &[name], &request).await?.limits;
    }
    context.print_result(&limits, render_limits)
}

pub fn render_limits(limits: &VolumeLimits) -> String {
    let requests = limits.requests_per_second.map(|count| format!("{count} IOPS"));
    let burst = limits.burst.map(|BurstLimit { requests_per_second, duration_seconds }| {
        let duration = humantime::format_duration(Duration::from_secs(duration_seconds));
        format!("bursts of {requests_per_second} IOPS for {duration}")
    });
    let bandwidth = limits.bytes_per_second.map(|bytes| format!("{}/s", format_bytes(bytes)));
    match [requests, burst, bandwidth] {
        [None, None, None] => "unlimited".into(),
        parts => format_list(parts.into_iter().flatten()),
    }
}
