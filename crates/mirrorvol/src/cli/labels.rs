//! `mirrorvol volume label`, and labels in other commands.

use anyhow::{Result, ensure};
use clap::Args;
use mirrorvol_api::{ChangeLabels, routes};
use mirrorvol_core::{id::Name, labels::Labels};

use super::{
    Context,
    format::{build_row, render_table},
};

#[derive(Args)]
pub struct LabelOptions {
    name: Name,
    /// Labels to add or replace. The others stay
    #[arg(value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// Remove this label. Repeat it for more
    #[arg(long, value_name = "KEY")]
    remove: Vec<String>,
}

pub fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("use KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

pub fn collect_labels(pairs: Vec<(String, String)>) -> Result<Labels> {
    let mut labels = Labels::new();
    for (key, value) in pairs {
        ensure!(!labels.contains_key(&key), "label {key:?} is given twice; give each key once");
        labels.insert(key, value);
    }
    Ok(labels)
}

/// A value with a space, a comma or a quote is quoted, so that it cannot pass for further labels.
pub fn render_labels(labels: &Labels) -> String {
    let pairs = labels.iter().map(|(key, value)| {
        let is_plain = value.chars().all(|it| it.is_alphanumeric() || "-_.:/@".contains(it));
        if is_plain { format!("{key}={value}") } else { format!("{key}={value:?}") }
    });
    Vec::from_iter(pairs).join(", ")
}

pub async fn change_labels(context: &Context, options: LabelOptions) -> Result<()> {
    let LabelOptions { name, labels, remove } = options;
    let request = ChangeLabels { set: collect_labels(labels)?, remove };
    let status = match request.set.is_empty() && request.remove.is_empty() {
        true => context.api.fetch_value(routes::GET_VOLUME, &[&name]).await?,
        false => context.api.call_route(routes::CHANGE_LABELS, &[&name], &request).await?,
    };
    context.print_result(&status.labels, |labels| {
        render_table(&["KEY", "VALUE"], labels.iter().map(|(key, value)| build_row![key, value]))
    })
}
