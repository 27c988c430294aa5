//! The state of a suspended device, from which another process continues it.
//!
//! It consists of the vhost-user messages that lead to the device's settings. The guest's memory has
//! the rest. These types are a format between adjacent releases: their field names must not change.

use std::{fs::File, os::fd::OwnedFd, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use vhost::vhost_user::message::FrontendReq;
use vm_memory::ByteValued;

use crate::{
    channel::{Message, decode_request},
    device::Device,
    error::DeviceError,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceState {
    is_read_only: bool,
    reported_size_bytes: Option<u64>,
    may_have_migrated: bool,
    messages: Vec<StoredMessage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StoredMessage {
    request: u32,
    payload: Bytes,
    /// It has the next of the descriptors that accompany the state.
    has_descriptor: bool,
}

impl DeviceState {
    pub fn count_descriptors(&self) -> usize {
        self.messages.iter().filter(|message| message.has_descriptor).count()
    }
}

impl Device {
    /// Requires that `serve_disk` or `wait_for_disk` has returned because of a suspension.
    pub fn describe_state(&self) -> (DeviceState, Vec<Arc<File>>) {
        let regions = self.memory.iter_regions().map(|(region, file)| Message {
            request: FrontendReq::ADD_MEM_REG,
            needs_acknowledgement: false,
            // Padding precedes the region.
            payload: [&[0; 8], region.as_slice()].concat(),
            files: vec![file.clone()],
        });
        let mut settings =
            Vec::from_iter(self.settings.values().chain(&self.deferred_message).cloned());
        // The log is complete, which `GuestMemory::set_log` assumes if it precedes the features.
        settings.sort_by_key(|message| message.request != FrontendReq::SET_LOG_BASE);
        let (mut messages, mut files) = (Vec::new(), Vec::new());
        for message in regions.chain(settings) {
            let file = message.files.into_iter().next();
            let (request, has_descriptor) = (message.request.into(), file.is_some());
            messages.push(StoredMessage {
                request,
                payload: message.payload.into(),
                has_descriptor,
            });
            files.extend(file);
        }
        let Self { is_read_only, reported_size_bytes, may_have_migrated, .. } = *self;
        (DeviceState { is_read_only, reported_size_bytes, may_have_migrated, messages }, files)
    }

    pub fn restore_device(
        socket: UnixStream,
        state: DeviceState,
        descriptors: Vec<OwnedFd>,
    ) -> Result<Self, DeviceError> {
        let mut device = Self::new(socket, state.is_read_only);
        device.reported_size_bytes = state.reported_size_bytes;
        let mut files = descriptors.into_iter().map(|descriptor| Arc::new(File::from(descriptor)));
        for StoredMessage { request, payload, has_descriptor } in state.messages {
            let (request, files) =
                (decode_request(request)?, files.by_ref().take(has_descriptor.into()).collect());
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
        device.may_have_migrated = state.may_have_migrated;
        Ok(device)
    }
}
