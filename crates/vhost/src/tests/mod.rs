//! Tests of a device without a gateway.

mod fuzz;
mod migrations;
mod repetition;

use std::{fs::File, sync::Arc};

use rustix::{
    event::{EventfdFlags, eventfd},
    fs::{MemfdFlags, memfd_create},
};
use tokio::net::UnixStream;
use vhost::vhost_user::message::VhostUserMemoryRegion;

use crate::{Device, notifier::Notifier, protocol::*, queue::Queue};

const MEMORY_BYTES: u64 = 1 << 20;
const DISK_BYTES: u64 = 2 << 20;
const LAYOUT: RingLayout = RingLayout { size: 16, descriptors: 0, available: 0x100, used: 0x200 };
const HEADERS_ADDRESS: u64 = 0x300;

fn create_memory_file() -> Arc<File> {
    let file = File::from(memfd_create("fuzz", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(MEMORY_BYTES).unwrap();
    file.into()
}

fn create_notifier_file() -> Arc<File> {
    File::from(eventfd(0, EventfdFlags::CLOEXEC).unwrap()).into()
}

/// It has one started queue, with `LAYOUT`.
fn create_device(file: &Arc<File>, has_event_index: bool) -> Device {
    let mut device = Device::new(UnixStream::pair().unwrap().0, 1, false);
    // Buffers cross the boundary between the two regions.
    for start in [0, MEMORY_BYTES / 2] {
        let region = VhostUserMemoryRegion::new(start, MEMORY_BYTES / 2, start, start);
        device.memory.add_region(region, file.clone()).unwrap();
    }
    device.has_event_index = has_event_index;
    device.migration.is_memory_current = Some(true);
    device.queues.push(Queue {
        size: Some(LAYOUT.size),
        addresses: Some([LAYOUT.descriptors, LAYOUT.available, LAYOUT.used]),
        kick: Some(Notifier::from_file(create_notifier_file()).unwrap()),
        is_enabled: true,
        ..Queue::default()
    });
    device
}
