//! Reads the log ahead of its replay, so that the device and the processor work at the same time.
//!
//! One read is in flight at a time. A slow one shows a busy device and is followed by a pause, so that
//! a rack's recovery does not delay the commits of other nodes on that device.

use std::{
    ops::Range,
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::Shared;
use crate::disk::{DiskError, FileId, Operation};

const MAX_UNUSED_READ_COUNT: usize = 8;
/// A read that takes longer is followed by a pause of `PAUSE_MULTIPLE` times the excess.
const IDLE_DEVICE_READ_TIME: Duration = Duration::from_micros(500);
const PAUSE_MULTIPLE: u32 = 7;
/// Bounds what those pauses add to a restart.
const MAX_TOTAL_PAUSE: Duration = Duration::from_secs(1);

type ReadResult = Result<Bytes, DiskError>;

/// A thread that reads consecutive ranges of one length.
struct Stream {
    next_range: Range<u64>,
    results: Receiver<ReadResult>,
    /// Returns `total_pause`.
    thread: JoinHandle<Duration>,
}

#[derive(Default)]
pub struct LogReadAhead {
    stream: Option<Stream>,
    total_pause: Duration,
}

impl LogReadAhead {
    pub fn read_range(&mut self, shared: &Arc<Shared>, range: Range<u64>) -> ReadResult {
        if self.stream.as_ref().is_none_or(|stream| stream.next_range != range) {
            self.cancel_reads();
            let (sender, results) = sync_channel(MAX_UNUSED_READ_COUNT);
            let (shared, next_range, pause) = (shared.clone(), range.clone(), self.total_pause);
            let thread = thread::Builder::new().name("disk".into());
            let thread = thread.spawn(move || send_ranges(&shared, range, pause, &sender))?;
            self.stream = Some(Stream { next_range, results, thread });
        }
        let stream = self.stream.as_mut().expect("the stream was just started");
        advance_range(&mut stream.next_range);
        stream.results.recv().expect("the thread outlives the receiver")
    }

    /// Must precede any other operation, which could change what has been read.
    pub fn cancel_reads(&mut self) {
        if let Some(Stream { results, thread, .. }) = self.stream.take() {
            drop(results);
            self.total_pause = thread.join().expect("the thread does not panic");
        }
    }
}

fn advance_range(range: &mut Range<u64>) {
    *range = range.end..range.end + (range.end - range.start);
}

fn send_ranges(
    shared: &Shared,
    mut range: Range<u64>,
    mut total_pause: Duration,
    sender: &SyncSender<ReadResult>,
) -> Duration {
    loop {
        let start_time = Instant::now();
        let result =
            shared.run_operation(Operation::Read { file: FileId::Log, range: range.clone() });
        let excess = start_time.elapsed().saturating_sub(IDLE_DEVICE_READ_TIME);
        if sender.send(result).is_err() {
            return total_pause;
        }
        if !shared.directory.is_in_memory() {
            let pause = (excess * PAUSE_MULTIPLE).min(MAX_TOTAL_PAUSE - total_pause);
            total_pause += pause;
            thread::sleep(pause);
        }
        advance_range(&mut range);
    }
}
