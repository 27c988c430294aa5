//! Resolves the volume name in a request's path to an id once.
//!
//! The id is that of the request's `VOLUME_ID_HEADER`, or else that of the first record that the
//! request reads. `Context` refuses every later read or change of a record with another id.

use std::sync::{Arc, OnceLock};

use axum::{extract::Request, middleware::Next, response::Response};
use mirrorvol_api::{ErrorCode, routes::VOLUME_ID_HEADER};
use mirrorvol_core::{id::VolumeId, record::VolumeRecord};

use crate::failure::Failure;

tokio::task_local! {
    /// `None` or unset in a task that is not limited to one volume.
    static PINNED_ID: Option<Arc<OnceLock<VolumeId>>>;
}

fn get_pin() -> Option<Arc<OnceLock<VolumeId>>> {
    PINNED_ID.try_with(Clone::clone).ok().flatten()
}

pub async fn pin_volume(request: Request, next: Next) -> Result<Response, Failure> {
    if !request.uri().path().starts_with("/v1/volumes/") {
        return Ok(next.run(request).await);
    }
    let pin = Arc::new(OnceLock::new());
    if let Some(value) = request.headers().get(VOLUME_ID_HEADER) {
        let id = value.to_str().ok().and_then(|text| u64::from_str_radix(text, 16).ok());
        let message =
            || format!("{VOLUME_ID_HEADER} is {value:?}: use the volume's hexadecimal id");
        let id = id.ok_or_else(|| Failure::new(ErrorCode::InvalidRequest, message()))?;
        pin.get_or_init(|| VolumeId(id));
    }
    let mut response = PINNED_ID.scope(Some(pin.clone()), next.run(request)).await;
    if let Some(id) = pin.get() {
        let value = id.to_string().try_into().expect("an id consists of hexadecimal digits");
        response.headers_mut().insert(VOLUME_ID_HEADER, value);
    }
    Ok(response)
}

/// Shares the present request's pin with `future`, which will run in another task.
pub fn inherit_pin<F: Future>(future: F) -> impl Future<Output = F::Output> {
    PINNED_ID.scope(get_pin(), future)
}

pub fn check_pinned_id(record: &VolumeRecord) -> Result<(), Failure> {
    let (name, id) = (&record.name, record.volume.id);
    let expected_id = get_pin().map_or(id, |pin| *pin.get_or_init(|| id));
    if id == expected_id {
        return Ok(());
    }
    let message = format!(
        "volume {name} with id {expected_id} no longer exists. The present volume of that name has \
         id {id}, and was not changed"
    );
    Err(Failure::new(ErrorCode::NotFound, message))
}
