//! The probe's writer: one thread, and one connection for each server.

use std::{
    cell::{Cell, RefCell},
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    io,
    rc::Rc,
    sync::Arc,
    time::Instant,
};

use futures_util::future::try_join_all;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::mpsc,
    task::{JoinSet, LocalSet},
    time::timeout,
};

use super::BLOCK_BYTES;
use crate::{
    load::{Arrivals, LoadConfig, PreciseTimer, RequestSource, RunClock, draw_volume_shares},
    report::{Operation, Report},
};

/// The report's group for the time until the second answer.
pub const MAJORITY_GROUP: &str = "2-of-3";
/// The report's group for the time until the third answer.
pub const ALL_GROUP: &str = "3-of-3";
/// Only the requests' sizes are used, so this has to hold the largest one and nothing more.
const VOLUME_BYTES: u64 = 1 << 40;

/// The `HOST:PORT` of the servers that receive one volume's writes.
pub type ReplicaAddresses = [String; 3];

struct Recorder {
    clock: RunClock,
    /// The groups of the second and of the third answer.
    groups: [Arc<str>; 2],
    report: RefCell<Report>,
}

/// Dropping it records the answers that have not arrived as failures.
struct PendingWrite {
    scheduled_at: Instant,
    block_count: usize,
    answer_count: Cell<usize>,
    recorder: Rc<Recorder>,
}

impl PendingWrite {
    fn record_answer(&self) {
        let Some(index) = self.answer_count.replace(self.answer_count.get() + 1).checked_sub(1)
        else {
            return;
        };
        let Recorder { clock, groups, report } = &*self.recorder;
        let mut report = report.borrow_mut();
        let interval = report.get_interval_mut(clock.get_unix_ms(self.scheduled_at));
        let statistics = interval.get_statistics_mut(&groups[index], Operation::Write);
        statistics.latency.record_latency(self.scheduled_at.elapsed());
        statistics.completed_bytes += (self.block_count * BLOCK_BYTES) as u64;
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        let Recorder { clock, groups, report } = &*self.recorder;
        let (answer_count, mut report) = (self.answer_count.get(), report.borrow_mut());
        for group in &groups[answer_count.saturating_sub(1)..] {
            let interval = report.get_interval_mut(clock.get_unix_ms(self.scheduled_at));
            interval.get_statistics_mut(group, Operation::Write).latency.record_failure();
        }
        if answer_count < 3 {
            report.failures.record_error(format!("a write got {answer_count} of 3 answers"));
        }
    }
}

/// Sends the writes of `config` until `stop` completes. Its reads are left out.
pub fn run_client(
    volumes: &[ReplicaAddresses],
    config: &LoadConfig,
    stop: impl Future,
) -> io::Result<Report> {
    config.validate().map_err(io::Error::other)?;
    let rate = (config.rate.filter(|_| !volumes.is_empty()))
        .ok_or_else(|| io::Error::other("the probe needs a rate and at least one volume"))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let (queues, mut connections) = connect_servers(volumes, config).await?;
        let clock = RunClock::new();
        let start_ms = clock.get_unix_ms(clock.start);
        let recorder = Rc::new(Recorder {
            clock,
            groups: [MAJORITY_GROUP.into(), ALL_GROUP.into()],
            report: RefCell::new(Report::new(start_ms..start_ms)),
        });
        tokio::select! {
            result = schedule_writes(volumes, config, rate, queues, &recorder) => result?,
            _ = stop => {}
        }
        recorder.report.borrow_mut().window_unix_ms.end = clock.get_unix_ms(Instant::now()) + 1;
        let drain = async {
            while let Some(result) = connections.join_next().await {
                if let Err(error) = result.expect("a connection of the probe panicked") {
                    recorder.report.borrow_mut().failures.record_error(error.to_string());
                }
            }
        };
        let _ = timeout(config.timeout, drain).await;
        connections.shutdown().await;
        Ok(recorder.report.replace(Report::new(0..0)))
    })
}

type Queues<'a> = BTreeMap<&'a str, mpsc::UnboundedSender<Rc<PendingWrite>>>;

async fn connect_servers<'a>(
    volumes: &'a [ReplicaAddresses],
    config: &LoadConfig,
) -> io::Result<(Queues<'a>, JoinSet<io::Result<()>>)> {
    let mut addresses: Vec<&str> = volumes.iter().flatten().map(String::as_str).collect();
    addresses.sort_unstable();
    addresses.dedup();
    let streams = try_join_all(addresses.iter().map(async |address| {
        (timeout(config.timeout, TcpStream::connect(address)).await)
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(|error| io::Error::other(format!("cannot connect to {address}: {error}")))
    }));
    let max_bytes = config.pattern.sizes.iter().map(|size| size.0 as usize).max().unwrap_or(0);
    let mut payload = vec![0; max_bytes.next_multiple_of(BLOCK_BYTES)];
    fastrand::fill(&mut payload);
    let payload: Rc<[u8]> = payload.into();
    let (mut queues, mut connections) = (Queues::new(), JoinSet::new());
    for (address, stream) in addresses.iter().zip(streams.await?) {
        let (sender, receiver) = mpsc::unbounded_channel();
        queues.insert(address, sender);
        connections.spawn_local(run_connection(stream, receiver, payload.clone()));
    }
    Ok((queues, connections))
}

/// Returns once `queue` is closed and every write is answered. A server answers in order.
async fn run_connection(
    mut stream: TcpStream,
    mut queue: mpsc::UnboundedReceiver<Rc<PendingWrite>>,
    payload: Rc<[u8]>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (reader, mut writer) = stream.split();
    let (sent_sender, mut sent_receiver) = mpsc::unbounded_channel();
    let send = async move {
        while let Some(write) = queue.recv().await {
            writer.write_all(&payload[..write.block_count * BLOCK_BYTES]).await?;
            // The receiver outlives this future.
            let _ = sent_sender.send(write);
        }
        Ok(())
    };
    let receive = async {
        let mut reader = BufReader::new(reader);
        while let Some(write) = sent_receiver.recv().await {
            for _ in 0..write.block_count {
                reader.read_u8().await?;
            }
            write.record_answer();
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}

/// Gives each volume the share of `rate` that the load generator gives it with the same seed.
async fn schedule_writes(
    volumes: &[ReplicaAddresses],
    config: &LoadConfig,
    rate: f64,
    queues: Queues<'_>,
    recorder: &Rc<Recorder>,
) -> io::Result<()> {
    let mut rng = SmallRng::seed_from_u64(config.seed);
    let shares = draw_volume_shares(volumes.len(), config.volume_skew, &mut rng);
    let mut arrivals: Vec<_> = (shares.iter())
        .map(|(_, share)| Arrivals::new(rate * share, config.bursts, SmallRng::from_rng(&mut rng)))
        .collect();
    let mut schedule: BinaryHeap<_> = (arrivals.iter_mut().enumerate())
        .map(|(rank, arrivals)| Reverse((arrivals.generate_arrival(), rank)))
        .collect();
    let mut source =
        RequestSource::new(&config.pattern, VOLUME_BYTES, rng).map_err(io::Error::other)?;
    let timer = PreciseTimer::new()?;
    loop {
        let mut earliest = schedule.peek_mut().expect("the probe has a volume");
        let Reverse((arrival, rank)) = *earliest;
        let scheduled_at = recorder.clock.get_scheduled_time(arrival);
        if scheduled_at > Instant::now() {
            timer.sleep_until(scheduled_at).await?;
            continue;
        }
        *earliest = Reverse((arrivals[rank].generate_arrival(), rank));
        (recorder.report.borrow_mut().get_interval_mut(recorder.clock.get_unix_ms(scheduled_at)))
            .scheduling_lag
            .record_latency(scheduled_at.elapsed());
        let request = source.generate_request();
        if request.operation == Operation::Write {
            let write = Rc::new(PendingWrite {
                scheduled_at,
                block_count: (request.length_bytes as usize).div_ceil(BLOCK_BYTES),
                answer_count: Cell::new(0),
                recorder: recorder.clone(),
            });
            for address in &volumes[shares[rank].0] {
                // After a connection's failure its writes lack an answer, and count as failed.
                let _ = queues[address.as_str()].send(write.clone());
            }
        }
        tokio::task::consume_budget().await;
    }
}
