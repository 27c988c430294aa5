//! The state of a suspended device, from which another process continues it.
//!
//! It consists of the vhost-user messages that lead to the device's settings. The guest's memory has
//! the rest. These types are a format between adjacent releases: their field names must not change.

use std::{fs::File, os::fd::OwnedFd, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use vhost::vhost_user::message::{FrontendReq, VhostUserMemory};
use vm_memory::ByteValued;

use crate::{
    channel::{Message, decode_request},
    device::Device,
    error::DeviceError,
    queue::Queue,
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
        let has_attempts = |queue: &Queue| {
            !queue.first_attempts.is_empty() || (self.has_inherited_requests && !queue.has_had_ring)
        };
        let state = DeviceState {
            is_read_only: self.is_read_only,
            reported_size_bytes: self.reported_size_bytes,
            may_have_migrated: self.may_be_paused && self.memory.is_logging,
            messages,
            may_be_paused: Some(self.may_be_paused),
            has_inherited_requests: Some(match self.has_had_queues() {
                true => self.queues.iter().filter(|it| it.addresses.is_some()).any(has_attempts),
                false => self.has_inherited_requests,
            }),
        };
        (state, files)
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
        Ok(device)
    }
}
