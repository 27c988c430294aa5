//! Delays the commands that would otherwise overload etcd. `apply_limits` bounds how many wait.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{
    extract::{MatchedPath, RawPathParams, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use mirrorvol_api::ErrorCode;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

use super::volume_pin::find_parameter;
use crate::{context::Context, failure::Failure};

/// Each write of a record fails all concurrent ones, so their cost is quadratic in their number.
const MAX_COMMANDS_PER_QUEUE: usize = 4;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);

/// A volume's name, a method and a route. Commands that wait for an unavailable volume must not delay
/// the one that ends their wait.
type QueueKey = (String, Method, String);

#[derive(Default)]
pub struct CommandQueues(Mutex<HashMap<QueueKey, Weak<Semaphore>>>);

impl CommandQueues {
    fn open_queue(&self, key: QueueKey) -> Arc<Semaphore> {
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(MAX_COMMANDS_PER_QUEUE));
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

pub async fn admit_command(
    State((context, queues)): State<(Arc<Context>, Arc<CommandQueues>)>,
    route: MatchedPath,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if request.method().is_safe() {
        return Ok(next.run(request).await);
    }
    context.metadata.wait_for_compaction().await;
    let Some(volume) = find_parameter(&parameters, "volume") else {
        return Ok(next.run(request).await);
    };
    let queue = queues.open_queue((volume.into(), request.method().clone(), route.as_str().into()));
    let _permit = timeout(QUEUE_TIMEOUT, queue.acquire()).await.map_err(|_| {
        let message = format!(
            "earlier commands of this kind have occupied volume {volume} for {QUEUE_TIMEOUT:?}. This \
             one has not started; try again"
        );
        Failure::new(ErrorCode::Overloaded, message)
    })?;
    Ok(next.run(request).await)
}
