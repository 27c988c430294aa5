//! The lowest latency that a durable three-way write can have on this machine at each moment.
//!
//! An open-loop client sends 4 KiB over loopback TCP to three threads. Each makes one synchronous
//! write for all the blocks that it has received, and answers. If this is as slow as the cluster,
//! the machine is the limit.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Instant,
};

use rand::{SeedableRng, rngs::SmallRng};
use rustix::fs::{OFlags, fcntl_setfl};

use crate::{
    cores::Cores,
    load::Arrivals,
    report::{Operation, Report, get_unix_ms},
};

const REPLICA_COUNT: usize = 3;
const BLOCK_BYTES: usize = 4096;
const MAX_BATCH_BYTES: usize = 256 << 10;
const LOG_BYTES: usize = 8 << 20;

/// Direct I/O needs an aligned buffer.
#[repr(align(4096))]
struct BatchBuffer([u8; MAX_BATCH_BYTES]);

/// Dropping it stops its threads.
pub struct ReplicationProbe {
    /// The client stops when this is dropped.
    stop_sender: mpsc::Sender<()>,
    collector: JoinHandle<io::Result<Report>>,
}

impl ReplicationProbe {
    /// Writes `rate` blocks per second to new files in `directory`. The client inherits the
    /// caller's cores.
    pub fn start(directory: &Path, rate: f64, server_cores: Cores) -> io::Result<Self> {
        let (mut request_streams, mut reply_streams) = (Vec::new(), Vec::new());
        for index in 0..REPLICA_COUNT {
            let log = create_log(&directory.join(format!("probe-{index}.log")))?;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            let client = TcpStream::connect(listener.local_addr()?)?;
            let (server, _) = listener.accept()?;
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            // A server's error closes its connection, which fails the collector.
            server_cores.run_pinned(|| thread::spawn(move || serve_writes(server, &log)))?;
            reply_streams.push(client.try_clone()?);
            request_streams.push(client);
        }
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (time_sender, time_receiver) = mpsc::channel();
        thread::spawn(move || send_writes(request_streams, rate, &time_sender, &stop_receiver));
        let collector = thread::spawn(move || collect_replies(reply_streams, &time_receiver));
        Ok(Self { stop_sender, collector })
    }

    pub fn stop(self) -> io::Result<Report> {
        drop(self.stop_sender);
        self.collector.join().expect("the probe's collector panicked")
    }
}

/// Returns an unlinked file whose blocks are all written, so that a write allocates nothing.
fn create_log(path: &Path) -> io::Result<File> {
    let flags = OFlags::DSYNC.bits() as i32;
    let mut log = File::options().write(true).create_new(true).custom_flags(flags).open(path)?;
    fs::remove_file(path)?;
    log.write_all(&vec![1; LOG_BYTES])?;
    // Without direct I/O the writes are still durable.
    let _ = fcntl_setfl(&log, OFlags::DIRECT);
    Ok(log)
}

/// Answers each block with one byte.
fn serve_writes(mut stream: TcpStream, log: &File) -> io::Result<()> {
    let mut buffer = Box::new(BatchBuffer([0; MAX_BATCH_BYTES]));
    let mut offset_bytes = 0;
    loop {
        let received_bytes = stream.read(&mut buffer.0)?;
        if received_bytes == 0 {
            return Ok(());
        }
        let batch_bytes = received_bytes.next_multiple_of(BLOCK_BYTES);
        stream.read_exact(&mut buffer.0[received_bytes..batch_bytes])?;
        log.write_all_at(&buffer.0[..batch_bytes], offset_bytes as u64)?;
        offset_bytes = (offset_bytes + batch_bytes) % (LOG_BYTES - MAX_BATCH_BYTES);
        stream.write_all(&buffer.0[..batch_bytes / BLOCK_BYTES])?;
    }
}

fn send_writes(
    mut streams: Vec<TcpStream>,
    rate: f64,
    scheduled_times: &mpsc::Sender<Instant>,
    stop_receiver: &mpsc::Receiver<()>,
) -> io::Result<()> {
    let mut arrivals = Arrivals::new(rate, None, SmallRng::seed_from_u64(0));
    let (start, mut block) = (Instant::now(), [0; BLOCK_BYTES]);
    loop {
        fastrand::fill(&mut block);
        let scheduled_at = start + arrivals.generate_arrival();
        let wait = stop_receiver.recv_timeout(scheduled_at.duration_since(Instant::now()));
        if wait != Err(mpsc::RecvTimeoutError::Timeout) {
            return Ok(());
        }
        streams.iter_mut().try_for_each(|stream| stream.write_all(&block))?;
        scheduled_times.send(scheduled_at).map_err(io::Error::other)?;
    }
}

/// Each server answers in order, so a write is complete when the next byte of each has arrived.
fn collect_replies(
    mut streams: Vec<TcpStream>,
    scheduled_times: &mpsc::Receiver<Instant>,
) -> io::Result<Report> {
    let (start_unix_ms, group) = (get_unix_ms(), Arc::from("probe"));
    let mut report = Report::new(start_unix_ms..start_unix_ms);
    for scheduled_at in scheduled_times {
        streams.iter_mut().try_for_each(|stream| stream.read_exact(&mut [0]))?;
        let latency = scheduled_at.elapsed();
        let interval = report.get_interval_mut(get_unix_ms() - latency.as_millis() as u64);
        let statistics = interval.get_statistics_mut(&group, Operation::Write);
        statistics.latency.record_latency(latency);
        statistics.completed_bytes += BLOCK_BYTES as u64;
    }
    report.window_unix_ms.end = get_unix_ms() + 1;
    Ok(report)
}
