//! What every part of the coordinator needs: the configuration, the time and the action queue.

mod block_events;

use std::{collections::VecDeque, time::Duration};

use self::block_events::BlockEvents;
use super::{
    interface::{Action, CoordinatorConfig, Event},
    session::ReplicaSession,
};
use crate::{
    id::VolumeId,
    message::{OwnerRequest, Request},
    record::Owner,
};

/// The longest time between two control passes, which handle membership and metadata.
const CONTROL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Hash)]
pub struct Context {
    pub config: CoordinatorConfig,
    pub owner: Owner,
    volume: VolumeId,
    actions: VecDeque<Action>,
    now: Duration,
    /// When the next control pass is due. Any input that affects membership makes it due.
    control_deadline: Duration,
    is_pass_needed: bool,
    attempt_count: u64,
    block_events: BlockEvents,
}

impl Context {
    pub fn new(config: CoordinatorConfig, owner: Owner, volume: VolumeId, now: Duration) -> Self {
        Self {
            config,
            owner,
            volume,
            actions: VecDeque::new(),
            now,
            control_deadline: now,
            is_pass_needed: true,
            attempt_count: 0,
            block_events: BlockEvents::default(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn note_input(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.is_pass_needed = true;
    }

    /// Returns a new number for a session or for an attempt to change the generation.
    pub fn allocate_attempt_number(&mut self) -> u64 {
        self.attempt_count += 1;
        self.attempt_count
    }

    pub fn push_action(&mut self, action: Action) {
        if let Action::Close(_) | Action::Report(Event::ScrubFinished(_)) = action {
            self.report_summaries(Duration::MAX);
        }
        self.actions.push_back(action);
    }

    pub fn send_request(&mut self, session: &ReplicaSession, body: OwnerRequest) {
        let request = Request::Owner { volume: self.volume, session: session.id, body };
        self.push_action(Action::Send { node: session.node.clone(), request });
    }

    pub fn report_event(&mut self, event: Event) {
        if self.block_events.admit_event(&event, self.now) {
            self.push_action(Action::Report(event));
        }
    }

    fn report_summaries(&mut self, time: Duration) {
        self.actions.extend(self.block_events.take_summaries(time).map(Action::Report));
    }

    pub fn discard_completions(&mut self, client: u64) {
        self.actions
            .retain(|action| !matches!(action, Action::Complete { id, .. } if id.client == client));
    }

    pub fn pop_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front()?;
        if let Action::Close(_) = action {
            self.actions.clear();
        }
        Some(action)
    }

    /// Returns whether a pass must derive further actions, because the queued ones are consumed.
    pub fn start_pass(&mut self) -> bool {
        self.actions.is_empty() && std::mem::take(&mut self.is_pass_needed)
    }

    /// Makes another pass over the I/O queues follow the present one.
    pub fn request_io(&mut self) {
        self.is_pass_needed = true;
    }

    pub fn get_control_deadline(&self) -> Duration {
        self.control_deadline
    }

    /// Returns whether a control pass is due, and then schedules the next periodic one.
    pub fn start_control(&mut self) -> bool {
        let is_due = self.control_deadline <= self.now;
        if is_due {
            self.control_deadline = self.now + CONTROL_INTERVAL;
            self.report_summaries(self.now);
        }
        is_due
    }

    /// Makes a control pass run no later than `deadline`.
    pub fn schedule_control(&mut self, deadline: Duration) {
        self.control_deadline = self.control_deadline.min(deadline);
        self.is_pass_needed |= deadline <= self.now;
    }

    pub fn cancel_control(&mut self) {
        self.control_deadline = Duration::MAX;
    }

    pub fn request_control(&mut self) {
        self.schedule_control(self.now);
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a control pass for it.
    pub fn poll_deadline(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.schedule_control(deadline);
        }
        deadline <= self.now
    }
}
