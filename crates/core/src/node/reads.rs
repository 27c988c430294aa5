//! The reads of the store for other processes, from their queue to their completion.

use std::{collections::BTreeMap, time::Duration};

use super::{
    ConnectionId, Context, DurableAction, Sessions,
    read_job::{ReadJob, Requester, answer_job, refuse_job},
    require,
    scheduler::{Direction, Permit, PriorityQueue},
    verified_blocks::VerifiedBlocks,
};
use crate::{
    counter::Sequence,
    id::{Name, VolumeId},
    lineage::Position,
    message::{AdminReply, NodeError, OwnerReply, PeerReply, Priority, Reply},
    rebuild::list_recent_members,
    replica::{CopyTarget, Replica, ReplicaRecord},
    store::{ReadResult, ReadToken, Store},
};

/// The node accepts no requests while its running reads return this much.
const MAX_RUNNING_BYTES: u64 = 32 << 20;
/// Further reads for resyncs and exports are refused. Scrubs do not count toward this limit.
const MAX_QUEUED_COUNT: usize = 4096;
/// The limit for the scrub of one volume. An owner sends fewer, so it never refuses a scrub.
const MAX_QUEUED_SCRUB_COUNT: usize = 16;
/// How often a requester learns that its reads are queued, so that its timeout does not expire.
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(2);
/// Applies to the reads of snapshots and exports, whose shortest timeout is 1 s.
const ADMIN_DEFERRAL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Hash)]
struct BackgroundRead {
    job: ReadJob,
    min_sequence: Sequence,
}

impl BackgroundRead {
    fn is_scrub_of(&self, volume: VolumeId) -> bool {
        self.job.volume == volume && matches!(self.job.requester, Requester::Inspection { .. })
    }

    fn is_sequence_reached(&self, store: &impl Store) -> bool {
        store
            .get_replica(self.job.volume)
            .is_some_and(|replica| replica.summary.sequence >= self.min_sequence)
    }
}

#[derive(Clone, Hash)]
struct RunningRead {
    job: ReadJob,
    position: Position,
    start_time: Duration,
    permit: Option<Permit>,
}

#[derive(Clone, Default, Hash)]
pub struct Reads {
    queued: PriorityQueue<BackgroundRead>,
    next_deferral_time: Option<Duration>,
    /// `None` implies that no `Requester::Admin` is queued.
    next_admin_deferral_time: Option<Duration>,
    running: BTreeMap<ReadToken, RunningRead>,
    running_bytes: u64,
    pub verified_blocks: VerifiedBlocks,
}

impl Reads {
    pub fn has_capacity(&self) -> bool {
        self.running_bytes < MAX_RUNNING_BYTES
    }

    pub fn is_running(&self) -> bool {
        self.running.values().any(|read| read.permit.is_none())
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.running.contains_key(&token)
    }

    pub fn check_queue(&self, volume: VolumeId, priority: Priority) -> Result<(), NodeError> {
        let has_room = if priority == Priority::Scrub {
            self.queued.iter().filter(|it| it.0 == priority && it.1.is_scrub_of(volume)).count()
                < MAX_QUEUED_SCRUB_COUNT
        } else {
            self.queued.iter().take_while(|entry| entry.0 != Priority::Scrub).count()
                < MAX_QUEUED_COUNT
        };
        require(has_room, "the background queue must have room")
    }

    /// Starts `job` when the replica has reached `min_sequence` and the scheduler permits.
    pub fn queue_background(
        &mut self,
        context: &mut Context<impl Store>,
        job: ReadJob,
        priority: Priority,
        min_sequence: Sequence,
    ) {
        if let Requester::Admin { .. } = job.requester {
            let due_time = context.get_time() + ADMIN_DEFERRAL_INTERVAL;
            self.next_admin_deferral_time.get_or_insert(due_time);
        }
        match self.check_queue(job.volume, priority) {
            Ok(()) => self.queued.push_entry(priority, BackgroundRead { job, min_sequence }),
            Err(error) => refuse_job(context, job, error),
        }
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.queued.retain_entries(|read| read.job.connection != connection);
    }

    pub fn cancel_scrub(&mut self, volume: VolumeId) {
        self.queued.retain_entries(|read| !read.is_scrub_of(volume));
    }

    pub fn start_foreground(&mut self, context: &mut Context<impl Store>, job: ReadJob) {
        self.start_read(context, job, None);
    }

    fn start_read(
        &mut self,
        context: &mut Context<impl Store>,
        job: ReadJob,
        permit: Option<Permit>,
    ) {
        let volume = job.volume;
        let replica = context.store.get_replica(volume).expect("the job was checked");
        let position @ Position { sequence, .. } = replica.summary.get_position();
        if let Requester::Bitmap { id, ref node, common_sequence } = job.requester {
            let bitmap = replica.get_source_bitmap();
            let changes = bitmap.list_changes_since(common_sequence);
            let summary = Box::new(bitmap.build_summary(node));
            let used_bytes = context.store.get_used_bytes(volume);
            let body = PeerReply::Bitmap { changes, summary, used_bytes };
            let (reply, target) =
                (Reply::Peer { volume, id, sequence, body }, find_copy_target(replica, node));
            let Some(target) = target else { return context.send_reply(job.connection, reply) };
            // The copy starts with this reply, so a rebuild can know of each node that has one.
            if !replica.summary.copy_targets.contains(&target) {
                if !context.store.has_log_space() {
                    return refuse_job(context, job, NodeError::DiskFull);
                }
                context.store.append_record(volume, ReplicaRecord::AddCopyTarget(target));
            }
            return context
                .await_durability(DurableAction::SendReply(job.connection, reply.into()));
        }
        if job.requester.get_peer_id().is_some() {
            context.store.defer_checkpoints();
        }
        let token = context.allocate_read_token();
        if let Requester::DigestComparison { level, indexes, .. } = &job.requester {
            context.store.read_digests(token, volume, *level, indexes.clone());
        } else if job.is_table_read() {
            context.store.read_checksums(token, volume, &job.extents);
        } else if let Requester::Inspection { .. } = job.requester {
            context.store.verify_blocks(token, volume, &job.extents);
        } else if let checksum_extents @ [_, ..] = job.get_checksum_extents() {
            context.store.read_sample(token, volume, &job.extents, checksum_extents);
        } else {
            context.store.read_blocks(token, volume, &job.extents);
        }
        self.running_bytes += job.count_blocks() * job.get_entry_bytes();
        let start_time = context.get_time();
        self.running.insert(token, RunningRead { job, position, start_time, permit });
    }

    /// Starts the queued reads that are ready, by priority, as far as the scheduler permits.
    pub fn start_background(&mut self, context: &mut Context<impl Store>, sessions: &Sessions) {
        while let Some((priority, read)) =
            { self.queued.iter().find(|(_, read)| is_ready(read, context, sessions)) }
        {
            let result = read.job.check_start(context, sessions);
            let is_export = matches!(read.job.requester, Requester::Admin { .. });
            let mut permit = None;
            if result.is_ok()
                && let Some(cost) = read.job.compute_cost()
            {
                let now = context.get_time();
                let can_start = match is_export {
                    true => context.scheduler.can_start_export(now),
                    false => context.scheduler.can_start(Direction::Outgoing, priority, now),
                };
                if !can_start {
                    return;
                }
                let is_for_resync = read.job.requester.get_peer_id().is_some();
                permit = Some(context.scheduler.take_read_permit(cost, is_for_resync));
            }
            let read = self.queued.pop_first_if(|_, read| is_ready(read, context, sessions));
            let job = read.expect("the read is still queued").1.job;
            match result {
                Ok(()) => self.start_read(context, job, permit),
                Err(error) => refuse_job(context, job, error),
            }
            if is_export {
                self.start_lower_priority_read(context, sessions);
            }
        }
    }

    /// Alternates moves and scrubs with the reads of exports, which would otherwise starve them.
    fn start_lower_priority_read(
        &mut self,
        context: &mut Context<impl Store>,
        sessions: &Sessions,
    ) {
        let read = self.queued.pop_first_if(|priority, read| {
            context.scheduler.can_follow_export(priority, context.get_time())
                && read.is_sequence_reached(&context.store)
                && read.job.check_start(context, sessions).is_ok()
        });
        if let Some((_, BackgroundRead { job, .. })) = read {
            let permit = job.compute_cost().map(|it| context.scheduler.take_read_permit(it, false));
            self.start_read(context, job, permit);
        }
    }

    /// Tells the requesters of the queued reads to keep waiting. If the disk is hung it sends nothing,
    /// so that their timeouts detect that. A read that can no longer start is refused instead.
    pub fn report_deferred(&mut self, context: &mut Context<impl Store>, sessions: &Sessions) {
        if self.queued.iter().next().is_none() {
            (self.next_deferral_time, self.next_admin_deferral_time) = (None, None);
            return;
        }
        self.report_deferred_admin_reads(context);
        let now = context.get_time();
        let due_time = self.next_deferral_time.get_or_insert(now + DEFERRAL_INTERVAL);
        let is_due = *due_time <= now;
        if is_due {
            *due_time = now + DEFERRAL_INTERVAL;
        }
        context.schedule_advance(*due_time);
        if !is_due || self.is_disk_hung(now) {
            return;
        }
        self.refuse_invalid_reads(context, sessions);
        for (_, read) in self.queued.iter() {
            let ReadJob { volume, session, connection, ref requester, .. } = read.job;
            let reply = match (requester.get_peer_id(), session) {
                (Some(id), _) if read.is_sequence_reached(&context.store) => {
                    Reply::Peer { volume, id, sequence: Sequence::ZERO, body: PeerReply::Deferred }
                }
                (None, Some(session)) => {
                    Reply::Owner { volume, session, body: OwnerReply::InspectionDeferred }
                }
                _ => continue,
            };
            context.send_reply(connection, reply);
        }
    }

    fn is_disk_hung(&self, now: Duration) -> bool {
        self.running.values().any(|read| read.start_time + DEFERRAL_INTERVAL <= now)
    }

    fn report_deferred_admin_reads(&mut self, context: &mut Context<impl Store>) {
        let now = context.get_time();
        if self.next_admin_deferral_time.take_if(|due_time| *due_time <= now).is_some() {
            let is_disk_hung = self.is_disk_hung(now);
            for (_, BackgroundRead { job, .. }) in self.queued.iter() {
                let Requester::Admin { id, .. } = job.requester else { continue };
                self.next_admin_deferral_time = Some(now + ADMIN_DEFERRAL_INTERVAL);
                if !is_disk_hung {
                    let result = Ok(AdminReply::Deferred);
                    context.send_reply(job.connection, Reply::Admin { id, result });
                }
            }
        }
        self.next_admin_deferral_time.inspect(|&due_time| context.schedule_advance(due_time));
    }

    /// `start_background` does not reach the reads behind one that waits for the scheduler.
    fn refuse_invalid_reads(&mut self, context: &mut Context<impl Store>, sessions: &Sessions) {
        let is_invalid = |read: &BackgroundRead| read.job.check_start(context, sessions).is_err();
        for BackgroundRead { job, .. } in self.queued.extract_entries(is_invalid) {
            let error = job.check_start(context, sessions).expect_err("the job is invalid");
            refuse_job(context, job, error);
        }
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        sessions: &Sessions,
        token: ReadToken,
        result: ReadResult,
    ) {
        let read = self.running.remove(&token).expect("the store returns known tokens");
        let job = &read.job;
        if job.should_find_data(&result) && job.check_start(context, sessions).is_ok() {
            if let (Some(_), ReadResult::Blocks { blocks, .. }) = (&read.permit, &result) {
                context.scheduler.refund_zero_blocks(blocks);
            }
            let token = context.allocate_read_token();
            context.store.find_data(token, job.volume, job.extents[0].get_end());
            self.running.insert(token, read);
            return;
        }
        self.running_bytes -= job.count_blocks() * job.get_entry_bytes();
        let now = context.get_time();
        if let Requester::Inspection { verify: Some(priority), .. } = job.requester
            && priority != Priority::Scrub
        {
            self.verified_blocks.record_result(job.volume, job.extents[0], &result, now);
        }
        match read.permit {
            Some(permit) => context.scheduler.return_permit(permit),
            None => {
                context.scheduler.record_latency(now - read.start_time, now);
                context.scheduler.record_local_latency(now - read.start_time);
            }
        }
        answer_job(context, sessions, read.job, read.position, result);
    }
}

/// Returns `None` if a rebuild waits for `node` anyway.
fn find_copy_target(replica: &Replica, node: &Name) -> Option<CopyTarget> {
    let lineage = &replica.summary.lineage;
    let is_recent = list_recent_members(lineage.get_last()?, Some(lineage)).contains(node);
    (!is_recent).then(|| CopyTarget { node: node.clone(), epoch: replica.fence.epoch })
}

/// Returns whether `read` can start or must be refused.
fn is_ready(read: &BackgroundRead, context: &Context<impl Store>, sessions: &Sessions) -> bool {
    read.is_sequence_reached(&context.store) || read.job.check_start(context, sessions).is_err()
}
