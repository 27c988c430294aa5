//! The two commands that choose between histories. Both first show what the choice discards.

use anyhow::{Result, bail};
use clap::Args;
use mirrorvol_api::{
    ChoicePreview, ConfirmChoice, ReplicaPosition, VolumeStatus,
    routes::{self, Route},
};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{build_row, print_line, render_table},
    lineage::format_generation,
    volume_view::render_status,
};

#[derive(Args)]
pub struct ForcePromoteOptions {
    name: Name,
    /// The node whose replica becomes current
    #[arg(long)]
    node: Name,
    /// Confirm the promotion. Without it, the command only shows what would be lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    condition: Condition,
}

#[derive(Args)]
pub struct ResolveOptions {
    name: Name,
    /// The node whose history is kept, quarantined or not
    #[arg(long, value_name = "NODE")]
    keep: Name,
    /// Confirm the choice. Without it, the command only shows what would be discarded
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    condition: Condition,
}

#[derive(Args)]
struct Condition {
    /// Refuse if any replica has changed since the preview that printed this token
    #[arg(long)]
    token: Option<String>,
}

struct Choice {
    route: Route<ConfirmChoice, VolumeStatus>,
    confirmation_option: &'static str,
    /// Completes "These histories ...".
    consequence: &'static str,
    is_confirmed: bool,
    condition: Condition,
}

pub async fn force_promote(context: &Context, options: ForcePromoteOptions) -> Result<()> {
    let choice = Choice {
        route: routes::FORCE_PROMOTE,
        confirmation_option: "--accept-data-loss",
        consequence: "leave the volume, and are quarantined until `volume resolve`",
        is_confirmed: options.accept_data_loss,
        condition: options.condition,
    };
    apply_choice(context, &options.name, &options.node, choice).await
}

pub async fn resolve_volume(context: &Context, options: ResolveOptions) -> Result<()> {
    let choice = Choice {
        route: routes::RESOLVE_VOLUME,
        confirmation_option: "--yes",
        consequence: "are discarded permanently; `replica export` saves a copy first",
        is_confirmed: options.yes,
        condition: options.condition,
    };
    apply_choice(context, &options.name, &options.keep, choice).await
}

async fn apply_choice(context: &Context, volume: &Name, node: &Name, choice: Choice) -> Result<()> {
    let preview = context.api.fetch_value(routes::PREVIEW_CHOICE, &[volume, node]).await?;
    if !choice.is_confirmed {
        context.print_result(&preview, |preview| render_preview(preview, choice.consequence))?;
        bail!(
            "nothing was changed: to confirm this choice, add {} --token {}",
            choice.confirmation_option,
            preview.token
        );
    }
    if !context.is_json {
        print_line(&format!("{}\n", render_preview(&preview, choice.consequence)))?;
    }
    let request = ConfirmChoice { token: choice.condition.token.unwrap_or(preview.token) };
    let status = context.api.call_route(choice.route, &[volume, node], &request).await?;
    context.print_result(&status, render_status)
}

fn format_position(position: &ReplicaPosition) -> String {
    let generation = format_generation(position.generation_number, &position.generation_id);
    let note = if position.is_resyncing { ", mixed image" } else { "" };
    format!("generation {generation}, write {}{note}", position.sequence)
}

fn render_preview(preview: &ChoicePreview, consequence: &str) -> String {
    let ChoicePreview { volume, node, position, .. } = preview;
    let mut lines =
        vec![format!("{volume} keeps the history of {node}: {}.", format_position(position))];
    if preview.needs_promotion {
        lines.push(format!("{node} is not proven current, so this takes a forced promotion."));
    }
    if preview.discarded.is_empty() {
        lines.push(format!("No replica is known to hold a write that {node} lacks."));
    } else {
        let format_known = |value: Option<String>| value.unwrap_or_else(|| "unknown".into());
        let rows = preview.discarded.iter().map(|history| {
            build_row![
                &history.node,
                format_known(history.position.as_ref().map(format_position)),
                format_known(history.fork_sequence.map(|sequence| sequence.to_string())),
                format_known(
                    history
                        .write_count
                        .map(|count| format!("{}{count}", history.count_bound.get_prefix()))
                ),
            ]
        });
        lines.push(format!("These histories {consequence}:\n"));
        lines.push(render_table(&["NODE", "POSITION", "LAST SHARED WRITE", "WRITES LOST"], rows));
    }
    lines.extend((!preview.warnings.is_empty()).then(String::new));
    lines.extend(preview.warnings.iter().map(|warning| format!("Warning: {warning}")));
    lines.join("\n")
}
