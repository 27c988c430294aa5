//! Checks that each sector of a history is a linearizable register that starts as zeros.
//!
//! Written data is unique, so each read names its write. A write and its reads form a group, which
//! is contiguous in any linearization. One exists unless a read precedes its write, or two groups
//! each have a request that ended before one of the other group started. Zeros are not unique: a
//! read of zeros is accepted if it fits the group of any zero write, or the initial content.
//!
//! A failed write may take effect at any later time or never, with one limit that clients which
//! resend depend on: it never replaces an acknowledged write that started after it had failed.
//! Once read, it must stay.
//!
//! A data write of up to `MAX_ATOMIC_SECTOR_COUNT` sectors has taken effect in all of them by the end
//! of the first read that returns any of them. So has a failed write of zeros, if only it explains a
//! read of zeros.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use crate::history::{Content, DISCONNECTION_ERROR, Event, Operation, Request, Time};

/// Requests are indexed by aligned ranges of this many sectors.
const BUCKET_SECTOR_COUNT: u64 = 8;
/// The documented size of an atomic write, 256 KiB.
const MAX_ATOMIC_SECTOR_COUNT: u64 = 512;
const NEVER: Time = Time::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ViolationKind {
    /// The data is corrupt or misdirected, or its write had not started.
    UnwrittenData,
    /// No order of the requests explains what the reads returned.
    StaleRead,
    /// A read returned zeros that had been overwritten.
    LostWrite,
    /// A failed write replaced an acknowledged one that started after the failure.
    LateFailedWrite,
    /// A read returned an atomic write, and a later one found that write missing in another sector.
    TornWrite,
    /// A request succeeded while no running replica could be proven current.
    MissingRefusal,
    /// A request failed or lost its connection during planned restarts.
    InterruptedService,
}

#[derive(Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub sector_index: u64,
    /// The requests that contradict each other.
    pub requests: Vec<Request>,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:?} in sector {}:", self.kind, self.sector_index)?;
        self.requests.iter().try_for_each(|request| write!(formatter, "\n  {request:?}"))
    }
}

impl std::error::Error for Violation {}

fn build_violation(kind: ViolationKind, sector_index: u64, requests: &[&Request]) -> Violation {
    let mut requests: Vec<Request> = requests.iter().copied().cloned().collect();
    requests.sort_by_key(|request| request.start);
    requests.dedup_by_key(|request| request.start);
    Violation { kind, sector_index, requests }
}

#[derive(Debug, Default, Serialize)]
pub struct HistorySummary {
    pub acknowledged_write_count: u64,
    pub successful_read_count: u64,
    pub checked_sector_count: u64,
    pub required_refusal_count: usize,
    /// By error message.
    pub failed_request_counts: BTreeMap<String, u64>,
}

pub fn check_history(events: &[Event]) -> Result<HistorySummary, Violation> {
    let (mut requests, mut refusals, mut services) = (Vec::new(), Vec::new(), Vec::new());
    for event in events {
        match event {
            Event::Request(request) => requests.push(request),
            Event::RequiredRefusal { volume_index, interval } => {
                refusals.push((*volume_index, interval))
            }
            Event::RequiredService { interval, short_timeout_gateway_index } => {
                services.push((interval, *short_timeout_gateway_index))
            }
            Event::Note { .. } => {}
        }
    }
    requests.sort_unstable_by_key(|request| request.start);
    let mut summary =
        HistorySummary { required_refusal_count: refusals.len(), ..HistorySummary::default() };
    let mut first_reads = find_first_reads(&requests);
    let mut buckets: BTreeMap<(u64, u64), Vec<&Request>> = BTreeMap::new();
    for request in requests {
        let Range { start, end } = request.sectors;
        let is_read = request.operation == Operation::Read;
        let is_in_refusal = |(volume_index, interval): &(u64, &Range<Time>)| {
            *volume_index == request.volume_index
                && interval.start < request.start
                && request.end < interval.end
        };
        if let Some(error) = &request.error {
            let requires_success = |(interval, gateway_index): &(&Range<Time>, usize)| {
                interval.start < request.start
                    && request.end < interval.end
                    && (error == DISCONNECTION_ERROR || request.gateway_index != *gateway_index)
            };
            if services.iter().any(requires_success) {
                return Err(build_violation(ViolationKind::InterruptedService, start, &[request]));
            }
            *summary.failed_request_counts.entry(error.clone()).or_default() += 1;
            if is_read {
                continue;
            }
        } else if refusals.iter().any(is_in_refusal) {
            return Err(build_violation(ViolationKind::MissingRefusal, start, &[request]));
        } else if is_read {
            summary.successful_read_count += 1;
            summary.checked_sector_count += end - start;
        } else {
            summary.acknowledged_write_count += 1;
        }
        for bucket in start / BUCKET_SECTOR_COUNT..end.div_ceil(BUCKET_SECTOR_COUNT) {
            buckets.entry((request.volume_index, bucket)).or_default().push(request);
        }
    }
    let mut zero_reads = FirstReads::new();
    for (&(_, bucket), requests) in &buckets {
        check_bucket(bucket, requests, &first_reads, &mut zero_reads)?;
    }
    buckets.retain(|_, requests| requests.iter().any(|it| zero_reads.contains_key(&it.start)));
    first_reads.append(&mut zero_reads);
    for (&(_, bucket), requests) in &buckets {
        check_bucket(bucket, requests, &first_reads, &mut zero_reads)?;
    }
    Ok(summary)
}

/// Adds the reads that show a failed write of zeros to `zero_reads`.
fn check_bucket<'a>(
    bucket: u64,
    requests: &[&'a Request],
    first_reads: &FirstReads<'a>,
    zero_reads: &mut FirstReads<'a>,
) -> Result<(), Violation> {
    for index in bucket * BUCKET_SECTOR_COUNT..(bucket + 1) * BUCKET_SECTOR_COUNT {
        let requests = requests.iter().filter(|request| request.sectors.contains(&index));
        let (reads, writes): (Vec<_>, Vec<_>) =
            requests.partition(|request| request.operation == Operation::Read);
        match check_sector(index, &writes, &reads, first_reads) {
            Ok(pairs) => {
                pairs.into_iter().for_each(|(id, read)| store_first_read(zero_reads, id, read))
            }
            Err(violation) => {
                check_sector(index, &writes, &reads, &FirstReads::new())?;
                return Err(Violation { kind: ViolationKind::TornWrite, ..violation });
            }
        }
    }
    Ok(())
}

/// By the start of a write, the read that ended first among those that returned any of its sectors.
type FirstReads<'a> = BTreeMap<Time, &'a Request>;

fn store_first_read<'a>(first_reads: &mut FirstReads<'a>, write_start: Time, read: &'a Request) {
    let first = first_reads.entry(write_start).or_insert(read);
    *first = std::cmp::min_by_key(*first, read, |it| it.end);
}

fn find_first_reads<'a>(requests: &[&'a Request]) -> FirstReads<'a> {
    let mut first_reads = FirstReads::new();
    for &read in requests {
        for (content, _) in &read.contents {
            if let Content::Write(id) = content {
                store_first_read(&mut first_reads, *id, read);
            }
        }
    }
    first_reads
}

/// A write and the reads that returned it.
#[derive(Clone, Copy)]
struct Group<'a> {
    write: &'a Request,
    first_ended: &'a Request,
    last_started: &'a Request,
    /// For a failed write: the first acknowledged of the writes that started after the failure.
    successor: Option<&'a Request>,
}

/// Returns the time by which `request` has taken effect.
fn get_deadline(request: &Request) -> Time {
    if request.error.is_some() { NEVER } else { request.end }
}

impl<'a> Group<'a> {
    fn new(write: &'a Request, writes: &[&'a Request]) -> Self {
        let successor = write.error.as_ref().and_then(|_| {
            let later = &writes[writes.partition_point(|other| other.start < write.end)..];
            later.iter().copied().filter(|it| it.error.is_none()).min_by_key(|it| it.end)
        });
        Self { write, first_ended: write, last_started: write, successor }
    }

    /// The read may be of other sectors, so it bounds only the end of an atomic write.
    fn add_first_read(mut self, first_reads: &FirstReads<'a>) -> Self {
        let Range { start, end } = self.write.sectors;
        if end - start <= MAX_ATOMIC_SECTOR_COUNT
            && let Some(read) = first_reads.get(&self.write.start)
            && read.end < self.get_first_end()
        {
            self.first_ended = read;
        }
        self
    }

    fn add_read(mut self, read: &'a Request) -> Self {
        if read.end < self.get_first_end() {
            self.first_ended = read;
        }
        if read.start > self.last_started.start {
            self.last_started = read;
        }
        self
    }

    fn get_first_end(&self) -> Time {
        get_deadline(self.first_ended)
    }

    fn find_late_successor(&self) -> Option<&'a Request> {
        self.successor.filter(|successor| successor.end < self.last_started.start)
    }
}

/// Groups, added in the order of their first end.
#[derive(Default)]
struct GroupIndex<'a> {
    /// Each group's first end, and the group with the last start among it and its predecessors.
    entries: Vec<(Time, Group<'a>)>,
}

impl<'a> GroupIndex<'a> {
    fn add_group(&mut self, group: Group<'a>) {
        let previous = self.entries.last().map(|(_, previous)| *previous);
        let latest = previous.filter(|it| it.last_started.start > group.last_started.start);
        self.entries.push((group.get_first_end(), latest.unwrap_or(group)));
    }

    /// Returns the group with the last start among those that have a request ending before `time`.
    fn find_predecessor(&self, time: Time) -> Option<&Group<'a>> {
        let count = self.entries.partition_point(|(first_end, _)| *first_end < time);
        self.entries[..count].last().map(|(_, group)| group)
    }

    /// Returns a group that must be both before and after `group`.
    fn find_conflict(&self, group: &Group) -> Option<&Group<'a>> {
        self.find_predecessor(group.last_started.start)
            .filter(|other| group.get_first_end() < other.last_started.start)
    }
}

/// `writes` and `reads` are ordered by start. Returns each read of zeros that only a failed write
/// explains, with the start of that write.
fn check_sector<'a>(
    index: u64,
    writes: &[&'a Request],
    reads: &[&'a Request],
    first_reads: &FirstReads<'a>,
) -> Result<Vec<(Time, &'a Request)>, Violation> {
    let fail = |kind, requests: &[&Request]| Err(build_violation(kind, index, requests));
    let mut groups: Vec<_> =
        writes.iter().map(|write| Group::new(write, writes).add_first_read(first_reads)).collect();
    let mut zero_reads = Vec::new();
    for read in reads {
        let write_index = match read.get_content(index) {
            Content::Zeros => {
                zero_reads.push(*read);
                continue;
            }
            Content::Write(id) if id < read.end => {
                writes.binary_search_by_key(&id, |write| write.start).ok()
            }
            _ => None,
        };
        let Some(write_index) = write_index else {
            return fail(ViolationKind::UnwrittenData, &[read]);
        };
        groups[write_index] = groups[write_index].add_read(read);
    }
    let is_data = |group: &Group| group.write.operation == Operation::Write;
    let zero_groups: Vec<_> = groups.iter().copied().filter(|group| !is_data(group)).collect();
    groups.sort_unstable_by_key(Group::get_first_end);

    let (mut all_groups, mut data_groups) = (GroupIndex::default(), GroupIndex::default());
    for group in groups {
        let Group { write, first_ended, last_started, .. } = group;
        if let Some(successor) = group.find_late_successor() {
            return fail(ViolationKind::LateFailedWrite, &[write, successor, last_started]);
        }
        if let Some(other) = all_groups.find_conflict(&group) {
            let others = [other.write, other.first_ended, other.last_started];
            let requests = [[write, first_ended, last_started], others];
            return fail(ViolationKind::StaleRead, requests.as_flattened());
        }
        all_groups.add_group(group);
        if is_data(&group) {
            data_groups.add_group(group);
        }
    }
    let mut identified_reads = Vec::new();
    for read in zero_reads {
        // Without a predecessor, the read fits the initial content.
        let Some(predecessor) = data_groups.find_predecessor(read.start) else { continue };
        let started_count = zero_groups.partition_point(|group| group.write.start < read.end);
        let groups = zero_groups[..started_count].iter().rev().map(|it| it.add_read(read));
        let mut candidates = groups.filter(|group| {
            group.find_late_successor().is_none() && data_groups.find_conflict(group).is_none()
        });
        let Some(Group { write, .. }) = candidates.next() else {
            let requests = [predecessor.write, predecessor.first_ended, read];
            return fail(ViolationKind::LostWrite, &requests);
        };
        if write.error.is_some() && candidates.next().is_none() {
            identified_reads.push((write.start, read));
        }
    }
    Ok(identified_reads)
}

#[cfg(test)]
mod tests;
