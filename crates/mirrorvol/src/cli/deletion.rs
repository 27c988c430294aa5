//! `mirrorvol volume delete`.

use std::collections::{HashMap, HashSet};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use mirrorvol_api::{
    DeleteVolume, DeleteVolumes, VolumeQuery, VolumeReference,
    routes::{self, VOLUME_ID_PREFIX},
};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{format_bytes, format_count, format_list},
    volume_list::list_volumes,
};

#[derive(Args)]
pub struct DeleteOptions {
    /// A volume's name, or id:ID
    #[arg(required = true, value_name = "NAME")]
    names: Vec<VolumeReference>,
    /// Confirm the deletion
    #[arg(long)]
    yes: bool,
    /// Also delete volumes that are attached or have snapshots, and end their attachments
    #[arg(long)]
    force: bool,
}

pub async fn delete_volumes(context: &Context, options: DeleteOptions) -> Result<()> {
    match options.names.as_slice() {
        [VolumeReference::Name(name)] => delete_one_volume(context, name, &options).await,
        _ => delete_several_volumes(context, &options).await,
    }
}

async fn delete_one_volume(context: &Context, name: &Name, options: &DeleteOptions) -> Result<()> {
    let status = context.api.fetch_value(routes::GET_VOLUME, &[name]).await?;
    let size = format_bytes(status.size_bytes);
    ensure!(
        options.yes,
        "this would permanently delete {name} ({size}) from {}. Nothing was changed: add --yes to \
         confirm",
        format_list(status.replicas.iter().map(|replica| &replica.node))
    );
    let request = DeleteVolume { force: options.force };
    let response = context.api.call_route(routes::DELETE_VOLUME, &[name], &request).await?;
    context.print_result(&response, |_| format!("Deleted {name} ({size})."))
}

async fn delete_several_volumes(context: &Context, options: &DeleteOptions) -> Result<()> {
    let all_volumes = list_volumes(context, VolumeQuery::default()).await?;
    let volumes_by_reference =
        HashMap::<_, _>::from_iter(all_volumes.iter().flat_map(|it| {
            [(it.name.to_string(), it), (format!("{VOLUME_ID_PREFIX}{}", it.id), it)]
        }));
    let mut seen_ids = HashSet::new();
    let volumes = options.names.iter().map(|name| {
        let volume = volumes_by_reference.get(&name.to_string());
        volume.filter(|it| seen_ids.insert(&it.id)).with_context(|| {
            format!("there is no volume {name}, or it is named twice. Nothing was changed")
        })
    });
    let volumes = volumes.collect::<Result<Vec<_>>>()?;
    ensure!(
        options.yes,
        "this would permanently delete {} ({}). Nothing was changed: add --yes to confirm",
        format_count(volumes.len(), "volume"),
        format_bytes(volumes.iter().map(|volume| volume.size_bytes).sum())
    );
    let references = volumes.iter().map(|volume| format!("{VOLUME_ID_PREFIX}{}", volume.id));
    let request = DeleteVolumes { volumes: references.collect(), force: options.force };
    let result = context.api.call_route(routes::DELETE_VOLUMES, &[], &request).await?;
    context.print_result(&result, |it| {
        format!("Deleted {}.", format_count(it.deleted_count, "volume"))
    })?;
    let causes: String = result.failures.iter().map(|it| format!("\n  {}", it.error)).collect();
    ensure!(
        causes.is_empty(),
        "cannot delete {}:{causes}",
        format_count(result.failures.len(), "volume")
    );
    Ok(())
}
