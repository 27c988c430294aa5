//! Resolves the volume name in a request's path to an id once, and evaluates `If-Match`.
//!
//! The id is that of the first record that the request reads. `Context` refuses every read or change
//! of a record with another id, or with one that `If-Match` does not list.

use std::sync::{Arc, OnceLock};

use axum::{
    extract::{RawPathParams, Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::Response,
};
use mirrorvol_api::{ErrorCode, routes::VOLUME_ID_HEADER};
use mirrorvol_core::{
    id::{Name, VolumeId},
    record::VolumeRecord,
};

use crate::{context::Context, failure::Failure};

struct VolumePin {
    /// The tags of `If-Match`, without their quotes. `None` accepts any volume.
    expected_tags: Option<Vec<String>>,
    id: OnceLock<VolumeId>,
}

tokio::task_local! {
    /// `None` or unset in a task that is not limited to one volume.
    static PIN: Option<Arc<VolumePin>>;
}

fn get_pin() -> Option<Arc<VolumePin>> {
    PIN.try_with(Clone::clone).ok().flatten()
}

/// Returns `None` without the header, and for `*`.
fn parse_if_match(headers: &HeaderMap) -> Option<Vec<String>> {
    let mut tags = Vec::new();
    for value in headers.get_all(header::IF_MATCH) {
        let text = String::from_utf8_lossy(value.as_bytes());
        tags.extend(text.split(',').map(|tag| tag.trim().trim_matches('"').to_owned()));
    }
    (!tags.is_empty() && tags != ["*"]).then_some(tags)
}

/// The view must show every write that preceded the request.
pub async fn pin_volume(
    State(context): State<Arc<Context>>,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let expected_tags = parse_if_match(request.headers());
    let Some((_, name)) = parameters.iter().find(|(key, _)| *key == "volume") else {
        if expected_tags.is_none() {
            return Ok(next.run(request).await);
        }
        let message = "If-Match names a volume, and this route's path has none; omit the header";
        return Err(Failure::new(ErrorCode::PreconditionFailed, message));
    };
    let pin = Arc::new(VolumePin { expected_tags, id: OnceLock::new() });
    // A handler may answer, or change another table, before it reads the record.
    if let Ok(name) = name.parse::<Name>()
        && let Some(stored) = context.watcher.read_state().view.volumes.get(&name)
    {
        pin.check_record(&stored.record)?;
    }
    let mut response = PIN.scope(Some(pin.clone()), next.run(request)).await;
    if let Some(id) = pin.id.get() {
        let value = id.to_string().try_into().expect("an id consists of hexadecimal digits");
        response.headers_mut().insert(VOLUME_ID_HEADER, value);
    }
    Ok(response)
}

/// Shares the present request's pin with `future`, which will run in another task.
pub fn inherit_pin<F: Future>(future: F) -> impl Future<Output = F::Output> {
    PIN.scope(get_pin(), future)
}

pub fn check_pinned_id(record: &VolumeRecord) -> Result<(), Failure> {
    get_pin().map_or(Ok(()), |pin| pin.check_record(record))
}

impl VolumePin {
    fn check_record(&self, record: &VolumeRecord) -> Result<(), Failure> {
        let (name, id) = (&record.name, record.volume.id);
        let (code, expected_id) = match &self.expected_tags {
            Some(tags) if !tags.iter().any(|tag| tag.eq_ignore_ascii_case(&id.to_string())) => {
                (ErrorCode::PreconditionFailed, tags.join(" or "))
            }
            _ => match *self.id.get_or_init(|| id) {
                pinned_id if pinned_id == id => return Ok(()),
                pinned_id => (ErrorCode::NotFound, pinned_id.to_string()),
            },
        };
        let message = format!(
            "volume {name} with id {expected_id} no longer exists. The present volume of that name \
             has id {id}, and was not changed"
        );
        Err(Failure::new(code, message))
    }
}
