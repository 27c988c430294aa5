//! A check that must succeed once before any other call. Concurrent calls share each attempt.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use crate::Error;

/// A refusal by a working etcd is returned for this long without a new attempt.
const REFUSAL_VALIDITY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Precondition {
    success: OnceCell<()>,
    /// The error applies to the calls that started before the `Instant`.
    last_failure: Mutex<Option<(Error, Instant)>>,
}

impl Precondition {
    pub async fn check_once<F: Future<Output = Result<(), Error>>>(
        &self,
        start_check: impl FnOnce() -> F,
    ) -> Result<(), Error> {
        let start_time = Instant::now();
        let attempt_check = async || {
            let last_failure = self.last_failure.lock().clone();
            if let Some((error, _)) = last_failure.filter(|(_, end_time)| start_time < *end_time) {
                return Err(error);
            }
            let result = start_check().await;
            *self.last_failure.lock() = result.clone().err().map(|error| match error {
                Error::Unavailable(_) => (error, Instant::now()),
                _ => (error, Instant::now() + REFUSAL_VALIDITY),
            });
            result
        };
        self.success.get_or_try_init(attempt_check).await.copied()
    }

    pub fn get_last_error(&self) -> Option<Error> {
        self.last_failure.lock().as_ref().map(|(error, _)| error.clone())
    }
}
