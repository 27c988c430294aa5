//! Refuses an `Idempotency-Key` whose earlier attempt etcd may have lost.
//!
//! A **history** of etcd ends with a rebuild or an etcd restart, which may be a restore. A missing or
//! unfinished record shows what a request has done only if the request began in the present history.
//! A key proves that by its prefix, and any other key is refused (journal/idempotency-keys.md).

use mirrorvol_api::{
    ErrorCode,
    routes::{FINALIZE_UPGRADE, KEY_PREFIX_HEADER, REBUILD_CLUSTER, SET_REVOCATIONS},
};
use mirrorvol_core::continuity::Continuity;

use crate::{context::Context, failure::Failure};

const PREFIX_START: &str = "mirrorvol-history-";
/// A repetition of these reverts nothing. The first derives its writes from the replicas, and the others
/// only extend a list or raise the format.
const REPEATABLE_ROUTES: [&str; 3] =
    [REBUILD_CLUSTER.path, SET_REVOCATIONS.path, FINALIZE_UPGRADE.path];

pub fn compute_history_id(continuity: Continuity) -> u64 {
    let fields = [continuity.etcd_restart_id, continuity.terms.last.rebuilt_at_ms];
    let hash = blake3::hash(fields.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn get_history_id(context: &Context) -> u64 {
    compute_history_id(context.watcher.read_state().view.continuity)
}

pub fn format_key_prefix(history_id: u64) -> String {
    format!("{PREFIX_START}{history_id:016x}:")
}

/// It follows the claim of the attempt, whose writes therefore cannot reach a later history.
pub async fn check_key_history(context: &Context, route: &str, key: &str) -> Result<(), Failure> {
    if REPEATABLE_ROUTES.contains(&route) {
        return Ok(());
    }
    let history_id = compute_history_id(context.metadata.check_cluster().await?);
    let prefix = format_key_prefix(history_id);
    let cause = if key.starts_with(&prefix) {
        return Ok(());
    } else if key.starts_with(PREFIX_START) {
        "etcd was restarted or rebuilt after this Idempotency-Key was created"
    } else {
        "this Idempotency-Key has no prefix, and may be older than a restore of etcd"
    };
    let message = format!(
        "{cause}, so an earlier attempt may have taken effect without a record. This attempt has \
         changed nothing. Check the state, and use a new key that starts with {prefix:?}, the value \
         of the header {KEY_PREFIX_HEADER}"
    );
    Err(Failure::new(ErrorCode::IdempotencyKeyOutdated, message))
}
