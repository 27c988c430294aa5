//! Serializes the checks against the overcommit limit across all controllers.
//!
//! A request holds `Context::allocation_lock`, and its controller holds one entry in etcd. A
//! background task releases that entry whenever no request needs it, which also covers cancelled
//! requests, writes with an unknown outcome and a restored etcd.
//!
//! The lock only avoids conflicts. A holder can lose it with writes in transit, so those require the
//! token of `Client::start_allocation`.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use mirrorvol_api::ErrorCode;
use mirrorvol_core::id::{Incarnation, Name};
use mirrorvol_metadata::{Client, Entry, Error, run_in_attempt};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::MutexGuard,
    time::{Instant, sleep},
};

use crate::{context::Context, failure::Failure};

const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(1);

static LOCK_NAME: LazyLock<Name> = LazyLock::new(|| "allocation".parse().expect("it is a name"));

type ControllerId = (Name, Incarnation);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct AllocationLock {
    /// It loses the lock with its registration.
    holder: Option<ControllerId>,
    /// The next holder, so that a busy controller cannot starve another.
    waiter: Option<ControllerId>,
    /// Keeps a delayed write from applying to a later state.
    release_count: u64,
}

impl Entry for AllocationLock {
    const TABLE: &str = "locks";

    fn get_name(&self) -> &Name {
        &LOCK_NAME
    }
}

fn get_controller_id(context: &Context) -> Option<ControllerId> {
    Some((context.name.clone(), context.incarnation))
}

pub struct AllocationGuard<'a> {
    /// Every write that raises an allocation must use this client.
    pub metadata: Client,
    _guard: MutexGuard<'a, ()>,
}

/// Returns once the view shows the allocations of all earlier holders. Keep the guard until the
/// caller's own are written.
pub async fn lock_allocations(context: &Context) -> Result<AllocationGuard<'_>, Failure> {
    let guard = context.allocation_lock.lock().await;
    let deadline = Instant::now() + ACQUIRE_TIMEOUT;
    loop {
        let failure = match run_in_attempt(None, attempt_lock(context)).await {
            Ok(Some(metadata)) => match context.synchronize_view().await {
                Ok(()) => return Ok(AllocationGuard { metadata, _guard: guard }),
                Err(failure) => failure,
            },
            Ok(None) => Failure::new(
                ErrorCode::Unavailable,
                format!(
                    "another controller has been creating or resizing volumes for \
                     {ACQUIRE_TIMEOUT:?}; try again"
                ),
            ),
            Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => error.into(),
            Err(error) => return Err(error.into()),
        };
        if Instant::now() >= deadline {
            return Err(failure);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Takes the lock if it is free, and otherwise registers as its waiter and returns `None`.
async fn attempt_lock(context: &Context) -> Result<Option<Client>, Error> {
    let own_id = get_controller_id(context);
    let is_other_live = |id: &Option<ControllerId>| {
        let controllers = &context.watcher.read_state().view.controllers;
        *id != own_id && id.as_ref().is_some_and(|(name, it)| controllers.get(name) == Some(it))
    };
    let request_lock = |lock: &mut AllocationLock| {
        if !is_other_live(&lock.holder) {
            lock.holder.clone_from(&own_id);
            lock.waiter.take_if(|waiter| Some(&*waiter) == own_id.as_ref());
        } else if !is_other_live(&lock.waiter) {
            lock.waiter.clone_from(&own_id);
        }
        Ok::<_, Error>(())
    };
    let metadata = context.metadata.create_idempotent_client();
    loop {
        if let Some(stored) = metadata.update_entry(&LOCK_NAME, request_lock).await? {
            if stored.value.holder != own_id {
                return Ok(None);
            }
            return context.metadata.start_allocation().await.map(Some);
        }
        metadata.create_entry(&AllocationLock::default()).await?;
    }
}

pub async fn release_unused_locks(context: Arc<Context>) {
    let own_id = get_controller_id(&context);
    let release_lock = |lock: &mut AllocationLock| {
        if lock.holder == own_id {
            lock.holder = lock.waiter.take();
            lock.release_count += 1;
        }
        Ok::<_, Error>(())
    };
    let mut watch = context.metadata.watch_entry::<AllocationLock>(&LOCK_NAME);
    while let Some(stored) = watch.recv().await {
        while stored.as_ref().is_some_and(|stored| stored.value.holder == own_id) {
            let guard = context.allocation_lock.lock().await;
            if context.metadata.update_entry(&LOCK_NAME, release_lock).await.is_ok() {
                break;
            }
            drop(guard);
            sleep(RELEASE_RETRY_DELAY).await;
        }
    }
    // The watch ends only when the runtime stops.
    std::future::pending().await
}

#[cfg(test)]
mod fixture_tests {
    use mirrorvol_fixtures::{Encoding, check_fixtures};

    use super::*;

    #[test]
    fn etcd_value_matches_its_format_fixtures() {
        check_fixtures::<AllocationLock>("etcd-allocation-lock", Encoding::Named);
    }
}
