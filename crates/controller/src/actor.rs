//! The holder of the API token on whose behalf the present task runs.

use std::cell::Cell;

use mirrorvol_core::id::Name;

struct Actor {
    name: Name,
    has_event: Cell<bool>,
}

tokio::task_local! {
    static ACTOR: Actor;
}

/// Also returns whether `request` has published an event.
pub async fn run_as_actor<T>(name: Name, request: impl Future<Output = T>) -> (T, bool) {
    let actor = Actor { name, has_event: Cell::new(false) };
    ACTOR.scope(actor, async { (request.await, ACTOR.with(|actor| actor.has_event.get())) }).await
}

/// Returns the actor to name in an event. Background work has none.
pub fn attribute_event() -> Option<Name> {
    let note_event = |actor: &Actor| {
        actor.has_event.set(true);
        actor.name.clone()
    };
    ACTOR.try_with(note_event).ok()
}
