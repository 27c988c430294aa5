//! Measures the time to issue credentials, and the memory and CPU time of idle links. Both ends
//! of each link are in this process.
//!
//! Usage: `ulimit -n 20000; cargo run --release -p mirrorvol-wire --example idle_links`

use std::{
    error::Error,
    fs,
    time::{Duration, Instant},
};

use mirrorvol_core::{
    counter::Sequence,
    id::{Name, VolumeId},
    message::{PeerRequest, Priority, Request, SessionId},
};
use mirrorvol_wire::{
    Authority, Credentials, LinkConfig, LinkPool, Listener, ListenerEvent, Role, ShardSet,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;

const IDENTITY_COUNT: usize = 1000;
const LINK_COUNT: usize = 6500;
const IDLE_DURATION: Duration = Duration::from_secs(20);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let (authority, directory) = (Authority::generate()?, tempfile::tempdir()?);
    let (name, start_time): (Name, _) = ("node".parse()?, Instant::now());
    for index in 0..IDENTITY_COUNT {
        let path = directory.path().join(index.to_string());
        authority.issue_credentials(Role::Node, &name, &[], &path)?;
    }
    println!("{IDENTITY_COUNT} identities issued in {:.2?}", start_time.elapsed());

    let credentials = Credentials::load(&directory.path().join("0"))?;
    let listener = Listener::bind("127.0.0.1:0".parse()?, &credentials)?;
    let (address, (sender, mut events)) = (listener.get_address(), mpsc::channel(8));
    let shards = ShardSet::start("shard", 1, false, || Ok(())).unwrap();
    tokio::spawn(async move {
        listener.serve(shards.assign_shard().runtime.clone(), sender, std::convert::identity).await
    });
    let (start_memory, start_time, mut pools) = (read_resident_kib()?, Instant::now(), Vec::new());
    for _ in 0..LINK_COUNT {
        let resolve_address = move |_| std::future::ready(Some(address.to_string()));
        let handle_event = |_: &Name, event| panic!("unexpected event {event:?}");
        let pool =
            LinkPool::new(&credentials, LinkConfig::default(), resolve_address, handle_event);
        // An unanswered request keeps the link open.
        let (volume, session, body) =
            (VolumeId(1), SessionId::default(), PeerRequest::Pull { extents: Vec::new() });
        pool.send(
            &name,
            Request::Peer {
                volume,
                session,
                id: 0,
                min_sequence: Sequence::ZERO,
                priority: Priority::Normal,
                body,
            },
        );
        while !matches!(events.recv().await, Some(ListenerEvent::Requests { .. })) {}
        pools.push(pool);
    }
    println!("{:.2?} per connect", start_time.elapsed() / LINK_COUNT as u32);
    println!("{} KiB per link", (read_resident_kib()? - start_memory) / LINK_COUNT);

    let start_cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    tokio::time::sleep(IDLE_DURATION).await;
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - start_cpu_time)?;
    println!("{cpu_time:.2?} of CPU time for {LINK_COUNT} idle links in {IDLE_DURATION:?}");
    std::process::exit(directory.close().is_err().into());
}

fn read_resident_kib() -> Result<usize, Box<dyn Error>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let mut words = status.split_whitespace().skip_while(|&word| word != "VmRSS:");
    Ok(words.nth(1).ok_or("/proc/self/status has no VmRSS")?.parse()?)
}
