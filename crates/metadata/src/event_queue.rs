//! The events that a process has yet to store. No subject can displace the events of a quieter one.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::sleep};

use crate::{Client, Event, MAX_EVENT_COUNT, MAX_EVENTS_PER_SUBJECT};

/// Events wait until none has arrived for this long, so that they are batched and follow the commits
/// that writes wait for.
const STORE_DELAY: Duration = Duration::from_millis(200);
const MAX_STORE_DELAY_COUNT: usize = 8;
/// This many events wait for only one `STORE_DELAY`.
const MAX_DELAYED_EVENTS: usize = 256;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A process trims the events after it has stored this many, since no controller may be running.
const TRIM_INTERVAL_COUNT: usize = MAX_EVENT_COUNT / 5;

struct QueuedEvent {
    number: u64,
    hash: u32,
    event: Event,
}

/// Holds no more than etcd would keep.
#[derive(Default)]
struct Backlog {
    events_by_subject: HashMap<String, VecDeque<QueuedEvent>>,
    event_count: usize,
    last_number: u64,
}

impl Backlog {
    /// At a bound, the subject with the most events loses its oldest one.
    fn push_event(&mut self, event: Event) {
        let hash = event.compute_hash();
        let events = self.events_by_subject.entry(event.format_subject()).or_default();
        // A client that is refused in a loop costs one write for each flush.
        if events.iter().any(|queued| queued.hash == hash) {
            return;
        }
        self.last_number += 1;
        events.push_back(QueuedEvent { number: self.last_number, hash, event });
        if events.len() > MAX_EVENTS_PER_SUBJECT {
            events.pop_front();
        } else if self.event_count == MAX_EVENT_COUNT {
            self.events_by_subject.retain(|_, events| !events.is_empty());
            self.events_by_subject.values_mut().max_by_key(|it| it.len()).map(VecDeque::pop_front);
        } else {
            self.event_count += 1;
        }
    }

    /// Returns the events in the order of their arrival.
    fn take_events(&mut self) -> Vec<Event> {
        let mut events =
            Vec::from_iter(std::mem::take(self).events_by_subject.into_values().flatten());
        events.sort_by_key(|queued| queued.number);
        events.into_iter().map(|queued| queued.event).collect()
    }
}

/// Clones share the events.
#[derive(Clone)]
pub struct EventQueue {
    backlog: Arc<Mutex<Backlog>>,
    arrivals: mpsc::Sender<()>,
}

pub struct EventWriter {
    backlog: Arc<Mutex<Backlog>>,
    arrivals: mpsc::Receiver<()>,
}

pub fn create_event_queue() -> (EventQueue, EventWriter) {
    let (backlog, (sender, receiver)) = (Arc::<Mutex<Backlog>>::default(), mpsc::channel(1));
    (
        EventQueue { backlog: backlog.clone(), arrivals: sender },
        EventWriter { backlog, arrivals: receiver },
    )
}

impl EventQueue {
    pub fn push_event(&self, event: Event) {
        self.backlog.lock().push_event(event);
        let _ = self.arrivals.try_send(());
    }
}

impl EventWriter {
    /// Returns once the queue is dropped, so `client` must have another one.
    pub async fn store_events(mut self, client: Client) {
        // A fleet of processes that each store few events must trim as often as a single one.
        let mut stored_count = fastrand::usize(..TRIM_INTERVAL_COUNT);
        while self.arrivals.recv().await.is_some() {
            self.wait_until_quiet().await;
            let _ = self.arrivals.try_recv();
            let events = self.backlog.lock().take_events();
            stored_count += events.len();
            store_until_success(&client, events).await;
            if stored_count >= TRIM_INTERVAL_COUNT && client.trim_events().await.is_ok() {
                stored_count = 0;
            }
        }
    }

    async fn wait_until_quiet(&self) {
        for _ in 0..MAX_STORE_DELAY_COUNT {
            let previous_number = self.backlog.lock().last_number;
            sleep(STORE_DELAY).await;
            let Backlog { last_number, event_count, .. } = *self.backlog.lock();
            if last_number == previous_number || event_count >= MAX_DELAYED_EVENTS {
                return;
            }
        }
    }
}

/// A repeated put has the same key and value, so an unknown outcome needs no check.
async fn store_until_success(client: &Client, mut events: Vec<Event>) {
    let mut retry_delay = STORE_DELAY;
    loop {
        let mut results =
            join_all(events.iter().map(|it| client.store_event(it))).await.into_iter();
        events.retain(|_| results.next().is_some_and(|result| result.is_err()));
        if events.is_empty() {
            return;
        }
        sleep(retry_delay).await;
        retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EventLevel;

    fn push_events(backlog: &mut Backlog, volume: &str, count: usize) {
        for index in 0..count {
            let event = Event::new(EventLevel::Info, "test".parse().unwrap(), index.to_string());
            backlog.push_event(Event { volume: Some(volume.parse().unwrap()), ..event });
        }
    }

    fn list_messages<'a>(events: &'a [Event], volume: &str) -> Vec<&'a str> {
        let selected = events.iter().filter(|it| it.volume == volume.parse().ok());
        selected.map(|event| event.message.as_str()).collect()
    }

    #[test]
    fn busy_volumes_displace_only_their_own_oldest_events() {
        for busy_count in [1, MAX_EVENT_COUNT / MAX_EVENTS_PER_SUBJECT + 1] {
            let mut backlog = Backlog::default();
            push_events(&mut backlog, "earlier", 2);
            (0..busy_count).for_each(|it| push_events(&mut backlog, &format!("busy-{it}"), 150));
            push_events(&mut backlog, "later", 2);
            push_events(&mut backlog, "later", 2);
            let events = backlog.take_events();
            assert_eq!(events.len(), MAX_EVENT_COUNT.min(4 + busy_count * MAX_EVENTS_PER_SUBJECT));
            assert_eq!(list_messages(&events[..2], "earlier"), ["0", "1"]);
            assert_eq!(list_messages(&events, "later"), ["0", "1"]);
            assert_eq!(list_messages(&events, "busy-0").last(), Some(&"149"));
        }
    }
}
