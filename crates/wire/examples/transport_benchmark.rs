//! Measures the transport alone: one `LinkPool` mirrors writes to three listeners on loopback,
//! which acknowledge each write at once. Every endpoint has its own runtime.
//!
//! Usage: `cargo run --release -p mirrorvol-wire --example transport_benchmark`

use std::{
    collections::HashMap,
    error::Error,
    io::{Read, Write as _},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, ChecksumKey, Extent},
    counter::Sequence,
    id::{Name, VolumeId},
    message::{OwnerReply, OwnerRequest, Reply, Request, SessionId},
    replica::{Content, Write},
};
use mirrorvol_wire::{
    Authority, Credentials, LinkConfig, LinkEvent, LinkPool, Listener, ListenerEvent, Role,
    ShardSet,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Runtime, sync::mpsc};

const NODE_COUNT: usize = 3;
const RUN_DURATION: Duration = Duration::from_secs(2);

/// Volumes with a fixed number of writes in flight. Only the first workload's are reported.
#[derive(Clone, Copy)]
struct Workload {
    volume_count: usize,
    depth: usize,
    block_count: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (authority, directory) = (Authority::generate()?, tempfile::tempdir()?);
    let issue_credentials = |role, name: &Name| {
        let path = directory.path().join(name.as_str());
        authority.issue_credentials(role, name, &[], &path).and_then(|()| Credentials::load(&path))
    };
    let (mut addresses, mut node_runtimes) = (HashMap::new(), Vec::new());
    for index in 0..NODE_COUNT {
        let (name, runtime) = (format!("node-{index}").parse()?, build_runtime(2)?);
        let _guard = runtime.enter();
        let listener =
            Listener::bind("127.0.0.1:0".parse()?, &issue_credentials(Role::Node, &name)?)?;
        addresses.insert(name, listener.get_address());
        runtime.spawn(acknowledge_writes(listener));
        node_runtimes.push(runtime);
    }
    let credentials = issue_credentials(Role::Gateway, &"gateway".parse()?)?;
    let runtime = build_runtime(4)?;
    measure_bare_tcp()?;
    let small = Workload { volume_count: 1, depth: 1, block_count: 1 };
    let bulk = Workload { volume_count: 1, depth: 16, block_count: 64 };
    for (label, workloads) in [
        ("4 KiB, depth 1", vec![small]),
        ("4 KiB, 8 volumes at depth 16", vec![Workload { volume_count: 8, depth: 16, ..small }]),
        ("4 KiB, 8 volumes at depth 64", vec![Workload { volume_count: 8, depth: 64, ..small }]),
        ("256 KiB, depth 16", vec![bulk]),
        ("4 KiB, depth 1, beside 256 KiB", vec![small, bulk]),
    ] {
        let measurement = Measurement::start(label);
        let task = runtime.spawn(run_workloads(credentials.clone(), addresses.clone(), workloads));
        measurement.print_result(runtime.block_on(task)?);
    }
    Ok(())
}

fn build_runtime(worker_count: usize) -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()
}

async fn acknowledge_writes(listener: Listener) {
    let (sender, mut events) = mpsc::channel(8);
    let shards = ShardSet::start("shard", 1, false, || Ok(())).unwrap();
    tokio::spawn(async move {
        listener.serve(shards.assign_shard().runtime.clone(), sender, std::convert::identity).await
    });
    let mut reply_senders = HashMap::new();
    while let Some(event) = events.recv().await {
        match event {
            ListenerEvent::Opened { connection, replies, .. } => {
                reply_senders.insert(connection, replies);
            }
            ListenerEvent::Requests { connection, requests, .. } => {
                for request in requests {
                    if let Request::Owner { volume, session, body } = request
                        && let OwnerRequest::Write { write, .. } = body
                    {
                        let body = OwnerReply::Durable { sequence: write.sequence };
                        reply_senders[&connection].send(Reply::Owner { volume, session, body });
                    }
                }
            }
            ListenerEvent::Closed { connection } => drop(reply_senders.remove(&connection)),
        }
    }
}

/// Returns the latencies of the first workload's writes.
async fn run_workloads(
    credentials: Credentials,
    addresses: HashMap<Name, SocketAddr>,
    workloads: Vec<Workload>,
) -> Vec<Duration> {
    let nodes: Vec<Name> = addresses.keys().cloned().collect();
    let (sender, mut events) = mpsc::unbounded_channel();
    let resolve_address = move |node| std::future::ready(Some(addresses[&node].to_string()));
    let handle_event = move |_: &Name, event| drop(sender.send(event));
    let pool = LinkPool::new(&credentials, LinkConfig::default(), resolve_address, handle_event);
    let hasher = BlockHasher::new(ChecksumKey(1));
    let volumes: Vec<(Workload, Blocks)> = workloads
        .iter()
        .flat_map(|&workload| std::iter::repeat_n(workload, workload.volume_count))
        .map(|workload| {
            let byte_count = workload.block_count as usize * BLOCK_BYTES;
            let data = std::iter::repeat_with(|| fastrand::u8(..)).take(byte_count).collect();
            (workload, Blocks::from_data(&hasher, 0, data))
        })
        .collect();
    // A write's sequence indexes this list of start times and acknowledgement counts.
    let mut writes = Vec::new();
    let send_write = |writes: &mut Vec<(Instant, usize)>, volume: VolumeId| {
        let (workload, blocks) = &volumes[volume.0 as usize];
        let extent = Extent { first_block: 0, block_count: workload.block_count };
        let content = Content::Data(blocks.clone());
        let write = Arc::new(Write { sequence: Sequence(writes.len() as u64), extent, content });
        writes.push((Instant::now(), 0));
        for node in &nodes {
            let body = OwnerRequest::Write {
                write: write.clone(),
                acked_sequence: Sequence::ZERO,
                latency_micros: 0,
            };
            pool.send(node, Request::Owner { volume, session: SessionId::default(), body });
        }
    };
    for (index, (workload, _)) in volumes.iter().enumerate() {
        (0..workload.depth).for_each(|_| send_write(&mut writes, VolumeId(index as u64)));
    }
    let (start_time, mut latencies) = (Instant::now(), Vec::new());
    while start_time.elapsed() < RUN_DURATION {
        let event = events.recv().await;
        let Some(LinkEvent::Replies { replies, .. }) = event else { panic!("{event:?}") };
        for reply in replies {
            let Reply::Owner { volume, body: OwnerReply::Durable { sequence }, .. } = reply else {
                panic!("unexpected reply {reply:?}");
            };
            let (send_time, acknowledgement_count) = &mut writes[sequence.0 as usize];
            *acknowledgement_count += 1;
            if *acknowledgement_count == NODE_COUNT {
                if (volume.0 as usize) < workloads[0].volume_count {
                    latencies.push(send_time.elapsed());
                }
                send_write(&mut writes, volume);
            }
        }
    }
    latencies
}

/// The same fan-out at depth 1 over blocking sockets, without TLS, framing or a runtime.
fn measure_bare_tcp() -> std::io::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut clients = Vec::new();
    for _ in 0..NODE_COUNT {
        let client = TcpStream::connect(listener.local_addr()?)?;
        let mut server = listener.accept()?.0;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        clients.push(client);
        std::thread::spawn(move || {
            let mut block = [0; BLOCK_BYTES];
            while server.read_exact(&mut block).and_then(|()| server.write_all(&[0])).is_ok() {}
        });
    }
    let (measurement, mut latencies) = (Measurement::start("bare TCP, depth 1"), Vec::new());
    while measurement.start_time.elapsed() < RUN_DURATION {
        let send_time = Instant::now();
        clients.iter_mut().try_for_each(|client| client.write_all(&[1; BLOCK_BYTES]))?;
        clients.iter_mut().try_for_each(|client| client.read_exact(&mut [0]))?;
        latencies.push(send_time.elapsed());
    }
    measurement.print_result(latencies);
    Ok(())
}

struct Measurement {
    label: &'static str,
    start_time: Instant,
    start_cpu_time: Duration,
}

impl Measurement {
    fn start(label: &'static str) -> Self {
        Self { label, start_time: Instant::now(), start_cpu_time: get_cpu_time() }
    }

    fn print_result(self, mut latencies: Vec<Duration>) {
        let write_rate = latencies.len() as f64 / self.start_time.elapsed().as_secs_f64();
        let cpu_time = (get_cpu_time() - self.start_cpu_time) / latencies.len() as u32;
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100]);
        println!(
            "{:32}{write_rate:8.0} writes/s  p50 {p50:8.1?}  p99 {p99:8.1?}  CPU {cpu_time:8.1?}",
            self.label
        );
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
