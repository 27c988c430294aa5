//! A volume's labels.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{ChangeLabels, ErrorCode, VolumeStatus, routes::CHANGE_LABELS};
use mirrorvol_core::{
    id::Name,
    labels::{LabelError, check_label_key, check_labels, split_selector},
    record::VolumeRecord,
};
use utoipa_axum::routes;

use super::{ApiRouter, Reply, replica_settings::wait_for_stored_settings};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(change_labels))
}

impl From<LabelError> for Failure {
    fn from(error: LabelError) -> Self {
        let code = match error {
            LabelError::TooLarge { .. } => ErrorCode::LimitExceeded,
            LabelError::InvalidKey(_) | LabelError::InvalidValue(_) => ErrorCode::InvalidRequest,
        };
        Self::new(code, error.to_string())
    }
}

/// A misspelled selector must not pass for one that matches nothing.
pub fn check_selectors(selectors: &[String]) -> Result<(), Failure> {
    Ok(selectors.iter().try_for_each(|selector| check_label_key(split_selector(selector).0))?)
}

/// Sets and removes labels, and keeps the others. Returns once the replicas have stored them.
#[utoipa::path(post, path = CHANGE_LABELS.path, params(("volume" = String, Path)), request_body = ChangeLabels, responses((status = OK, body = VolumeStatus)))]
async fn change_labels(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(ChangeLabels { set, remove }): Json<ChangeLabels>,
) -> Reply<VolumeStatus> {
    check_labels(&set)?;
    remove.iter().try_for_each(|key| check_label_key(key))?;
    if let Some(key) = remove.iter().find(|key| set.contains_key(*key)) {
        let message = format!("label {key} is both set and removed; name it once");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    context.metadata.check_cluster().await?;
    let mut removed_keys = Vec::new();
    let change = |record: &mut VolumeRecord| {
        let mut labels = record.get_labels().clone();
        removed_keys = Vec::from_iter(remove.iter().filter(|key| labels.remove(*key).is_some()));
        labels.extend(set.clone());
        check_labels(&labels)?;
        if labels != *record.get_labels() {
            record.edit_properties(context.metadata.get_active_format())?.labels = labels;
        }
        Ok(())
    };
    let record = context.update_volume(&name, change).await?.record;
    let set_keys = Vec::from_iter(set.keys());
    context.publish_volume_event(
        &name,
        format!("labels set: {set_keys:?}, removed: {removed_keys:?}"),
    );
    wait_for_stored_settings(&context, &record).await?;
    Ok(Json(context.describe_volume(&record)))
}
