//! Reads the list of volumes in pages.

use anyhow::Result;
use mirrorvol_api::{VolumeQuery, VolumeStatus, routes};

use super::Context;

const PAGE_VOLUME_COUNT: usize = 250;

pub async fn list_volumes(context: &Context, mut query: VolumeQuery) -> Result<Vec<VolumeStatus>> {
    // The order by urgency has no pages.
    query.limit = (!query.needs_attention).then_some(PAGE_VOLUME_COUNT);
    // Without `after`, an exact match of `search` would precede the order by name.
    query.after = query.limit.map(|_| String::new());
    let mut volumes = Vec::new();
    loop {
        let page = context.api.call_route(routes::LIST_VOLUMES, &[], &query).await?;
        let is_last_page = query.limit != Some(page.len());
        query.after = page.last().map(|volume| volume.name.to_string());
        volumes.extend(page);
        if is_last_page {
            return Ok(volumes);
        }
    }
}
