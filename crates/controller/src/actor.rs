//! The holder of the API token on whose behalf the present task runs, and what it has done.

use std::cell::RefCell;

use mirrorvol_core::id::Name;
use mirrorvol_metadata::Event;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub struct Effects {
    /// The caller of `run_as_actor` stores them.
    pub events: Vec<Event>,
    /// It was sent to etcd before the change, and `events` replace it.
    pub provisional_event: Option<Event>,
    /// A keyed request has stored its events itself.
    pub has_stored_events: bool,
    /// A write of a volume's record was sent. Its outcome may be unknown.
    pub has_record_write: bool,
    /// The response is a stored one, so nothing was executed.
    pub is_replay: bool,
}

struct Actor {
    name: Name,
    effects: RefCell<Effects>,
    /// Cancelled when the client closes its connection.
    client_exit: CancellationToken,
}

tokio::task_local! {
    static ACTOR: Actor;
}

pub async fn run_as_actor<T>(
    name: Name,
    client_exit: CancellationToken,
    request: impl Future<Output = T>,
) -> (T, Effects) {
    let actor = Actor { name, effects: RefCell::default(), client_exit };
    ACTOR.scope(actor, async { (request.await, ACTOR.with(|actor| actor.effects.take())) }).await
}

/// Background work has no actor.
pub fn get_actor_name() -> Option<Name> {
    ACTOR.try_with(|actor| actor.name.clone()).ok()
}

/// Does nothing in background work.
pub fn edit_effects(edit: impl FnOnce(&mut Effects)) {
    let _ = ACTOR.try_with(|actor| edit(&mut actor.effects.borrow_mut()));
}

/// Cancels `step` and returns `None` if the client exits. The rest of a change continues without it.
pub async fn run_until_client_exit<T>(step: impl Future<Output = T>) -> Option<T> {
    let client_exit = ACTOR.try_with(|actor| actor.client_exit.clone()).unwrap_or_default();
    client_exit.run_until_cancelled(step).await
}
