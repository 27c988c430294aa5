//! Seeded schedules of pauses, migrations, reloads and crashes, on two gateways.
//!
//! The devices with their event loops, the request tables and the search of the lineage are real. The
//! guest has at most one write for each sector, with a rising version. In every schedule no write
//! replaces a later one, the guest gets no error, and all its writes end once the faults have.

mod front_end;
mod volume;

use std::{fs::File, os::unix::fs::FileExt, sync::Arc, time::Duration};

use fastrand::Rng;
use mirrorvol_core::{attachment::Command, id::AttachmentId};
use parking_lot::Mutex;
use tokio::time::sleep;
use zerocopy::IntoBytes;

use self::{
    front_end::FrontEnd,
    volume::{SECTOR_COUNT, Volume},
};
use super::{HEADERS_ADDRESS, LAYOUT};
use crate::protocol::*;

const STATUS_ADDRESS: u64 = 0x400;
const DATA_ADDRESS: u64 = 0x1000;
/// Holds the ring and all buffers.
const USED_MEMORY_BYTES: usize = 0x2000;
const STEP_DURATION: Duration = Duration::from_millis(20);

fn load_index(memory: &File, address: u64) -> u16 {
    let mut bytes = [0; 2];
    memory.read_exact_at(&mut bytes, address).unwrap();
    u16::from_le_bytes(bytes)
}

#[derive(Default)]
struct Guest {
    /// The last one that it has sent, for each sector.
    versions: [u32; SECTOR_COUNT],
    is_unanswered: [bool; SECTOR_COUNT],
    available_index: u16,
    used_index: u16,
}

impl Guest {
    fn send_write(&mut self, front_end: &FrontEnd, sector: usize) {
        if std::mem::replace(&mut self.is_unanswered[sector], true) {
            return;
        }
        self.versions[sector] += 1;
        let store = |bytes: &[u8], address| front_end.memory.write_all_at(bytes, address).unwrap();
        let (head, offset) = (3 * sector as u16, sector as u64);
        let buffers = [
            (HEADERS_ADDRESS + 16 * offset, 16, VRING_DESC_F_NEXT),
            (DATA_ADDRESS + SECTOR_BYTES * offset, SECTOR_BYTES as u32, VRING_DESC_F_NEXT),
            (STATUS_ADDRESS + 2 * offset, 1, VRING_DESC_F_WRITE),
        ];
        store([VIRTIO_BLK_T_OUT.into(), offset].as_bytes(), buffers[0].0);
        store(self.versions[sector].as_bytes(), buffers[1].0);
        for (index, (address, length, flags)) in (head..).zip(buffers) {
            let words = [length, flags | u32::from(index + 1) << 16];
            store(&[address.as_bytes(), words.as_bytes()].concat(), 16 * u64::from(index));
        }
        store(head.as_bytes(), LAYOUT.locate_available_entry(self.available_index));
        self.available_index += 1;
        store(self.available_index.as_bytes(), LAYOUT.locate_available_index());
        let event = load_index(&front_end.memory, LAYOUT.locate_available_event());
        if !front_end.has_event_index || event == self.available_index - 1 {
            rustix::io::write(&front_end.kick, 1_u64.as_bytes()).unwrap();
        }
    }

    fn take_answers(&mut self, memory: &File, stored_versions: [u32; SECTOR_COUNT]) {
        while self.used_index != load_index(memory, LAYOUT.locate_used_index()) {
            let sector =
                usize::from(load_index(memory, LAYOUT.locate_used_id(self.used_index)) / 3);
            let status = load_index(memory, STATUS_ADDRESS + 2 * sector as u64);
            assert_eq!(u32::from(status), VIRTIO_BLK_S_OK, "the write of sector {sector} failed");
            assert!(std::mem::take(&mut self.is_unanswered[sector]), "it was answered twice");
            assert_eq!(stored_versions[sector], self.versions[sector]);
            self.used_index += 1;
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The other front end, if any, has a copy that never runs again.
    Settled,
    Copying,
    /// The guest is paused, and continues in either front end.
    Copied,
}

struct Schedule {
    random: Rng,
    volume: Arc<Mutex<Volume>>,
    guest: Guest,
    is_running: bool,
    phase: Phase,
    /// The guest's own, and the other gateway's.
    front_end: FrontEnd,
    other: Option<FrontEnd>,
    next_id: u64,
}

impl Schedule {
    async fn run_steps(&mut self, count: usize) {
        for _ in 0..count {
            self.volume.lock().run_step();
            sleep(STEP_DURATION).await;
            if self.is_running {
                self.guest.take_answers(&self.front_end.memory, self.volume.lock().versions);
            }
        }
    }

    async fn pause_guest(&mut self) {
        if std::mem::take(&mut self.is_running) {
            self.front_end.stop_queue().await;
        }
    }

    async fn resume_guest(&mut self) {
        if self.phase == Phase::Copied {
            self.phase = Phase::Settled;
            self.front_end.set_logging(false).await;
        }
        self.is_running = true;
        self.front_end.start_queue().await;
    }

    async fn detach_other(&mut self) {
        if let Some(mut other) = self.other.take() {
            other.kill_gateway().await;
            self.volume.lock().apply_command(Command::Detach(Some(other.id)));
        }
    }

    async fn advance_migration(&mut self) {
        match self.phase {
            Phase::Settled => {
                self.detach_other().await;
                self.next_id += 1 << 32;
                let FrontEnd { gateway_index, has_event_index, .. } = self.front_end;
                let id = AttachmentId(self.next_id);
                let other =
                    FrontEnd::start_process(&self.volume, 1 - gateway_index, id, has_event_index);
                (self.other, self.phase) = (Some(other.await), Phase::Copying);
                self.front_end.set_logging(true).await;
            }
            Phase::Copying => {
                self.pause_guest().await;
                let (other, mut bytes) = (self.other.as_mut().unwrap(), [0; USED_MEMORY_BYTES]);
                self.front_end.memory.read_exact_at(&mut bytes, 0).unwrap();
                other.memory.write_all_at(&bytes, 0).unwrap();
                (other.has_guest, self.phase) = (true, Phase::Copied);
            }
            Phase::Copied => {
                std::mem::swap(&mut self.front_end, self.other.as_mut().unwrap());
                self.resume_guest().await;
            }
        }
    }

    async fn run_action(&mut self) {
        let selected = self.other.as_mut().filter(|_| self.random.bool());
        let selected = selected.unwrap_or(&mut self.front_end);
        match self.random.u8(..20) {
            0 => selected.kill_gateway().await,
            1 | 2 => selected.reconnect_socket().await,
            3 => selected.reload_gateway().await,
            4 => self.pause_guest().await,
            5 | 6 => self.resume_guest().await,
            7..=9 => self.advance_migration().await,
            10 if self.phase == Phase::Settled => self.detach_other().await,
            11 | 12 => self.volume.lock().is_stalled = self.random.u8(..3) == 0,
            13 => self.volume.lock().change_owner(None),
            // The last sector stays free for the request that shows that the guest runs.
            _ if self.is_running => {
                self.guest.send_write(&self.front_end, self.random.usize(..SECTOR_COUNT - 1));
            }
            _ => {}
        }
        let step_count = self.random.choice([0, 1, 2, 8, 40]).unwrap();
        self.run_steps(step_count).await;
    }
}

async fn run_schedule(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let volume = Arc::new(Mutex::new(Volume::new(random.fork())));
    let mut front_end = FrontEnd::start_process(&volume, 0, AttachmentId(1), random.bool()).await;
    front_end.has_guest = true;
    let (guest, phase) = (Guest::default(), Phase::Settled);
    let mut schedule = Schedule {
        random,
        volume,
        guest,
        is_running: false,
        phase,
        front_end,
        other: None,
        next_id: 1,
    };
    schedule.resume_guest().await;
    for _ in 0..100 {
        schedule.run_action().await;
    }

    schedule.volume.lock().is_stalled = false;
    schedule.front_end.reconnect_socket().await;
    schedule.resume_guest().await;
    schedule.guest.send_write(&schedule.front_end, SECTOR_COUNT - 1);
    for _ in 0..10_000 {
        if schedule.guest.is_unanswered.contains(&true) {
            schedule.run_steps(1).await;
        }
    }
    assert_eq!(schedule.guest.is_unanswered, [false; _]);

    // The other copy stays harmless after the end of the guest and of its attachment.
    schedule.front_end.kill_gateway().await;
    schedule.volume.lock().apply_command(Command::Detach(Some(schedule.front_end.id)));
    if let Some(other) = &mut schedule.other {
        other.kill_gateway().await;
        other.reconnect_socket().await;
    }
    schedule.run_steps(100).await;
}

#[test]
fn no_schedule_replays_or_fails_a_write() {
    crate::prepare_signals().unwrap();
    for seed in 0..300 {
        println!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().start_paused(true).build().unwrap().block_on(run_schedule(seed));
    }
}
