//! Limits the task of a request to one volume.
//!
//! `Context` refuses every read or change of a record with another id, or with one that `If-Match` does
//! not list.

use std::sync::{Arc, OnceLock};

use mirrorvol_api::ErrorCode;
use mirrorvol_core::{id::VolumeId, record::VolumeRecord};
use mirrorvol_metadata::{find_attempt, run_in_attempt};

use crate::failure::Failure;

pub struct VolumePin {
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

pub fn find_pinned_id() -> Option<VolumeId> {
    get_pin()?.get_id()
}

/// Shares the present request's pin and attempt with `future`, which will run in another task.
pub fn inherit_pin<F: Future>(future: F) -> impl Future<Output = F::Output> {
    PIN.scope(get_pin(), run_in_attempt(find_attempt(), future))
}

/// Limits `future` to volume `id`, in a request that concerns several.
pub fn run_with_pin<F: Future>(id: VolumeId, future: F) -> impl Future<Output = F::Output> {
    VolumePin::new(None, Some(id)).run_request(future)
}

pub fn check_pinned_id(record: &VolumeRecord) -> Result<(), Failure> {
    get_pin().map_or(Ok(()), |pin| pin.check_record(record))
}

impl VolumePin {
    pub fn new(expected_tags: Option<Vec<String>>, id: Option<VolumeId>) -> Arc<Self> {
        Arc::new(Self { expected_tags, id: id.map(OnceLock::from).unwrap_or_default() })
    }

    pub fn get_id(&self) -> Option<VolumeId> {
        self.id.get().copied()
    }

    pub fn run_request<F: Future>(self: Arc<Self>, future: F) -> impl Future<Output = F::Output> {
        PIN.scope(Some(self), future)
    }

    pub fn check_record(&self, record: &VolumeRecord) -> Result<(), Failure> {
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
            "volume {name} with id {expected_id} no longer exists or was renamed. The present volume \
             of that name has id {id}, and was not changed"
        );
        Err(Failure::new(code, message))
    }
}
