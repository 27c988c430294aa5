//! The state of a suspended device, from which another process continues it.
//!
//! It consists of the vhost-user messages that lead to the device's settings. The guest's memory has
//! the rest. These types are a format between adjacent releases: their field names must not change.

use std::{fs::File, os::fd::OwnedFd, sync::Arc};

use bytes::Bytes;
use mirrorvol_session::FirstAttempt;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use vhost::vhost_user::message::{FrontendReq, VhostUserMemory};
use vm_memory::ByteValued;

use crate::{
    channel::{Message, decode_request},
    device::Device,
    error::DeviceError,
    queue::{Progress, Queue},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceState {
    is_read_only: bool,
    reported_size_bytes: Option<u64>,
    /// Version 0.2.0 reads only this, which is `may_be_paused` while the front end logs.
    may_have_migrated: bool,
    messages: Vec<StoredMessage>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    may_be_paused: Option<bool>,
    /// Whether the export may have had any of the unanswered requests.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    has_inherited_requests: Option<bool>,
    /// All requests that the export may have had, if those are known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    started_requests: Option<Vec<StartedRequest>>,
}

/// See `Progress`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StartedRequest {
    queue_index: usize,
    head: u16,
    finished_bytes: u64,
    is_rest_new: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StoredMessage {
    request: u32,
    payload: Bytes,
    /// It has the next of the descriptors that accompany the state.
    descriptor_count: usize,
}

impl DeviceState {
    pub fn count_descriptors(&self) -> usize {
        self.messages.iter().map(|message| message.descriptor_count).sum()
    }
}

impl Device {
    /// Requires that `serve_disk` or `wait_for_disk` has returned because of a suspension.
    pub fn describe_state(&self) -> (DeviceState, Vec<Arc<File>>) {
        let mut settings =
            Vec::from_iter(self.settings.values().chain(&self.deferred_message).cloned());
        // The log is complete, which `GuestMemory::set_log` assumes if it precedes the features.
        settings.sort_by_key(|message| message.request != FrontendReq::SET_LOG_BASE);
        let (mut messages, mut files) = (Vec::new(), Vec::new());
        for message in self.describe_memory().into_iter().chain(settings) {
            let (request, descriptor_count) = (message.request.into(), message.files.len());
            messages.push(StoredMessage {
                request,
                payload: message.payload.into(),
                descriptor_count,
            });
            files.extend(message.files);
        }
        let is_unexamined = |queue: &Queue| self.has_inherited_requests && !queue.has_had_ring;
        let has_attempts = |queue: &Queue| !queue.progress.is_empty() || is_unexamined(queue);
        let mut used_queues = self.queues.iter().filter(|it| it.addresses.is_some());
        let are_requests_known = self.has_had_queues() && !used_queues.clone().any(is_unexamined);
        let state = DeviceState {
            is_read_only: self.is_read_only,
            reported_size_bytes: self.reported_size_bytes,
            may_have_migrated: self.may_be_paused && self.memory.is_logging,
            messages,
            may_be_paused: Some(self.may_be_paused),
            has_inherited_requests: Some(match self.has_had_queues() {
                true => used_queues.any(has_attempts),
                false => self.has_inherited_requests,
            }),
            started_requests: are_requests_known.then(|| self.list_started_requests()),
        };
        (state, files)
    }

    pub(crate) fn list_started_requests(&self) -> Vec<StartedRequest> {
        let requests = self.queues.iter().enumerate().flat_map(|(queue_index, queue)| {
            queue.progress.iter().map(
                move |(&head, &Progress { finished_bytes, is_rest_new, .. })| StartedRequest {
                    queue_index,
                    head,
                    finished_bytes,
                    is_rest_new,
                },
            )
        });
        requests.collect()
    }

    pub(crate) fn restore_started_requests(&mut self, requests: Vec<StartedRequest>) {
        self.queues.iter_mut().for_each(|queue| queue.has_had_ring = queue.addresses.is_some());
        for StartedRequest { queue_index, head, finished_bytes, is_rest_new } in requests {
            let first_attempt = Some(FirstAttempt::Inherited);
            if let Some(queue) = self.queues.get_mut(queue_index) {
                queue
                    .progress
                    .insert(head, Progress { first_attempt, finished_bytes, is_rest_new });
            }
        }
    }

    fn describe_memory(&self) -> Option<Message> {
        let files = Vec::from_iter(self.memory.iter_regions().map(|(_, file)| file.clone()));
        let mut payload = VhostUserMemory::new(files.len() as u32).as_slice().to_vec();
        self.memory.iter_regions().for_each(|(region, _)| payload.extend(region.as_slice()));
        let request = FrontendReq::SET_MEM_TABLE;
        (!files.is_empty()).then_some(Message {
            request,
            needs_acknowledgement: false,
            payload,
            files,
        })
    }

    pub fn restore_device(
        socket: UnixStream,
        attachment_id: u64,
        state: DeviceState,
        descriptors: Vec<OwnedFd>,
    ) -> Result<Self, DeviceError> {
        let mut device = Self::new(socket, attachment_id, state.is_read_only);
        let mut files = descriptors.into_iter().map(|descriptor| Arc::new(File::from(descriptor)));
        for StoredMessage { request, payload, descriptor_count } in state.messages {
            let (request, files) =
                (decode_request(request)?, files.by_ref().take(descriptor_count).collect());
            let message =
                Message { request, needs_acknowledgement: false, payload: payload.into(), files };
            match device.apply_message(&message) {
                Ok(()) if request == FrontendReq::GET_CONFIG => {
                    device.deferred_message = Some(message)
                }
                // The guest may have removed the memory of a stopped queue.
                Err(_) if request == FrontendReq::SET_VRING_ADDR => {}
                result => result?,
            }
        }
        device.queues.iter_mut().for_each(|queue| queue.was_started = queue.addresses.is_some());
        device.reported_size_bytes = state.reported_size_bytes;
        if state.reported_size_bytes.is_some() || device.has_had_queues() {
            device.may_be_paused = state.may_be_paused.unwrap_or(state.may_have_migrated);
            device.has_inherited_requests =
                state.has_inherited_requests.unwrap_or(device.has_had_queues());
        }
        if let Some(requests) = state.started_requests {
            device.restore_started_requests(requests);
        }
        Ok(device)
    }
}
