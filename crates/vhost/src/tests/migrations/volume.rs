//! A volume with a lineage, and the real request tables of its two gateways.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use fastrand::Rng;
use mirrorvol_core::{
    attachment::{
        Access, Attachment, ClientConnection, ClientRequest, Command, ConnectionId, ForeignWrites,
        Principal, RequestSink, RequestTable, find_foreign_writes,
    },
    block::ChecksumKey,
    coordinator::{IoError, IoReply, IoRequest, RequestId},
    counter::Sequence,
    id::{AttachmentId, Name, VolumeId},
    lineage::{ChangeReason, Generation},
    record::VolumeRecord,
    replica::VolumeDescriptor,
};
use mirrorvol_session::{Export, ReplySink, Submission};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{ReplyQueue, protocol::SECTOR_BYTES, tests::DISK_BYTES};

pub const SECTOR_COUNT: usize = 5;
const CONNECTION: ConnectionId = ConnectionId(0);

struct Connection(Arc<ReplyQueue>);

impl ClientConnection for Connection {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.0.complete_request(tag, result);
    }

    fn return_request(&self, tag: u64) {
        self.0.return_request(tag);
    }

    fn is_disconnected(&self) -> bool {
        false
    }

    fn close_connection(&self, reason: &str) {
        panic!("the connection was closed: {reason}");
    }
}

#[derive(Default)]
struct Owner {
    requests: VecDeque<(RequestId, IoRequest)>,
    foreign_writes: Option<ForeignWrites>,
}

impl RequestSink for Owner {
    fn submit_request(&mut self, id: RequestId, request: IoRequest, _: Duration) {
        self.requests.push_back((id, request));
    }

    fn cancel_client(&mut self, _: u64) {
        self.requests.clear();
    }

    fn find_foreign_writes(&self) -> ForeignWrites {
        self.foreign_writes.unwrap_or(ForeignWrites::Unknown)
    }
}

#[derive(Default)]
struct Gateway {
    table: RequestTable<Box<Connection>>,
    owner: Owner,
}

pub struct Volume {
    /// The version that each sector has.
    pub versions: [u32; SECTOR_COUNT],
    /// No write takes effect.
    pub is_stalled: bool,
    record: VolumeRecord,
    generations: Vec<Generation>,
    sequence: Sequence,
    gateways: [Gateway; 2],
    owner_index: Option<usize>,
    start_time: Instant,
    random: Rng,
}

fn format_gateway_name(index: usize) -> Name {
    format!("gateway-{index}").parse().unwrap()
}

impl Volume {
    pub fn new(random: Rng) -> Self {
        let descriptor = VolumeDescriptor::new(VolumeId(1), DISK_BYTES, ChecksumKey(1));
        Self {
            versions: [0; _],
            is_stalled: false,
            record: VolumeRecord::new("volume".parse().unwrap(), descriptor, 2, []),
            generations: Vec::new(),
            sequence: Sequence::ZERO,
            gateways: Default::default(),
            owner_index: None,
            start_time: Instant::now(),
            random,
        }
    }

    pub fn attach_guest(&mut self, gateway_index: usize, id: AttachmentId) {
        let (name, principal) = (format_gateway_name(gateway_index), Principal::User { uid: None });
        let attachment = Attachment::new(id, name, principal, Access::ReadWrite);
        self.apply_command(Command::Attach { attachment, is_migration: true });
    }

    pub fn apply_command(&mut self, command: Command) {
        self.record = self.record.apply_command(&command, true).unwrap();
        self.change_owner(None);
    }

    /// Starts a new process of the gateway.
    pub fn restart_gateway(&mut self, index: usize) {
        self.gateways[index] = Gateway::default();
        self.owner_index.take_if(|owner_index| *owner_index == index);
    }

    /// `None` is a controller.
    pub fn change_owner(&mut self, index: Option<usize>) {
        if let Some(former_index) = std::mem::replace(&mut self.owner_index, index) {
            self.gateways[former_index].table.recall_requests();
            self.gateways[former_index].owner = Owner::default();
        }
        let epoch = self.record.membership.epoch.get_next();
        self.record.membership.epoch = epoch;
        let reason = ChangeReason::OwnerChanged;
        let generation = Generation::new(None, self.sequence, epoch, Vec::new(), reason, 0);
        self.generations.push(generation.with_gateway(index.map(format_gateway_name), None));
        if let Some(Gateway { table, owner }) = index.map(|index| &mut self.gateways[index]) {
            table.start_forwarding(owner, self.start_time.elapsed());
        }
    }

    /// Hands the volume over, proves the owner's history, or executes one write.
    pub fn run_step(&mut self) {
        let index = self.random.usize(..2);
        if self.is_stalled || !self.gateways[index].table.is_busy() {
            return;
        } else if self.owner_index != Some(index) {
            return self.change_owner(Some(index));
        }
        let Gateway { table, owner } = &mut self.gateways[index];
        if owner.foreign_writes.is_none() {
            let (name, lineage) =
                (format_gateway_name(index), self.generations.iter().cloned().collect());
            owner.foreign_writes =
                Some(find_foreign_writes(&self.record, &name, &lineage, self.sequence));
            table.poll_proof(owner, self.start_time.elapsed());
        } else if let Some((id, IoRequest::Write { offset_bytes, data })) =
            owner.requests.pop_front()
        {
            let sector = (offset_bytes / SECTOR_BYTES) as usize;
            let version = u32::from_ne_bytes(data[..4].try_into().unwrap());
            let present = std::mem::replace(&mut self.versions[sector], version);
            assert!(version >= present, "gateway-{index} replaced {present} by {version}");
            self.sequence += 1;
            match self.random.u8(..8) {
                0 => _ = table.complete_request(id, Err(IoError::Timeout)),
                1 => self.change_owner(None),
                _ => _ = table.complete_request(id, Ok(IoReply::Written)),
            }
        }
    }
}

pub struct VolumeExport {
    volume: Arc<Mutex<Volume>>,
    gateway_index: usize,
}

impl VolumeExport {
    pub fn open_export(
        volume: Arc<Mutex<Volume>>,
        gateway_index: usize,
        replies: Arc<ReplyQueue>,
    ) -> Self {
        let mut guard = volume.lock();
        let Gateway { table, owner } = &mut guard.gateways[gateway_index];
        table.add_connection(CONNECTION, Box::new(Connection(replies)), owner);
        drop(guard);
        Self { volume, gateway_index }
    }
}

impl Export for VolumeExport {
    fn get_volume_name(&self) -> &str {
        "volume"
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        let Volume { gateways, record, start_time, .. } = &mut *self.volume.lock();
        let Gateway { table, owner } = &mut gateways[self.gateway_index];
        let convert_time = |time| time - start_time.into_std();
        let requests = batch.drain(..).map(|Submission { tag, request, first_attempt, .. }| {
            let first_attempt = first_attempt.map(|attempt| attempt.map_time(convert_time));
            ClientRequest { tag, request, first_attempt }
        });
        table.set_migration_state(record.attachments.find_guest_copies(), false);
        table.submit_batch(CONNECTION, requests, owner, start_time.elapsed());
    }

    fn withdraw_requests(&mut self) {
        let Gateway { table, owner } = &mut self.volume.lock().gateways[self.gateway_index];
        table.withdraw_requests(CONNECTION, owner);
    }

    fn check_connection(&self) {}
}
