//! Background traffic with verified reads, which reconnects and resends like QEMU.

use mirrorvol_bench::{
    client::NbdUri,
    load::{LoadConfig, LoadRun, Pattern, Target},
    report::Report,
    verifier::InitialContent,
};

use super::{TIMEOUT, TestCluster, wait_until};

/// The total rate, low enough for several clusters on two cores.
const REQUESTS_PER_SECOND: f64 = 600.0;
const PROGRESS_WRITE_COUNT: u64 = 200;

pub struct Load(LoadRun);

impl TestCluster {
    /// Starts skewed, mixed, partly misaligned traffic through `gateway-0`, on unwritten volumes.
    pub fn start_load(&self, volumes: &[&str]) -> Load {
        let exports = volumes.iter().map(|volume| (*volume, self.get_uri("gateway-0", volume)));
        self.start_load_on_uris(&Vec::from_iter(exports))
    }

    /// Like `start_load`, through any export of each volume.
    pub fn start_load_on_uris(&self, volumes: &[(&str, NbdUri)]) -> Load {
        let create_target =
            |(_, uri): &(_, NbdUri)| Target { uri: uri.clone(), group: "test".into() };
        let targets: Vec<_> = volumes.iter().map(create_target).collect();
        let config = LoadConfig {
            rate: Some(REQUESTS_PER_SECOND),
            pattern: Pattern {
                sizes: vec![(512, 1.0), (4096, 6.0), (16 << 10, 2.0), (64 << 10, 1.0)],
                read_share: 0.3,
                misaligned_share: 0.2,
                block_skew: 0.9,
                ..Pattern::default()
            },
            initial_content: InitialContent::Zeros,
            reads_back: true,
            timeout: TIMEOUT,
            ..LoadConfig::default()
        };
        let run = LoadRun::start(&targets, &config).unwrap();
        let names = volumes.iter().map(|(volume, _)| volume.to_string());
        self.verifiers.lock().extend(names.zip(run.get_verifiers().iter().cloned()));
        let load = Load(run);
        load.wait_for_progress();
        load
    }
}

impl Load {
    /// Waits until every volume has acknowledged its share of a few hundred more writes.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let verifiers = self.0.get_verifiers();
        let get_counts =
            || verifiers.iter().map(|verifier| verifier.lock().get_acknowledged_write_count());
        let share = PROGRESS_WRITE_COUNT.div_ceil(verifiers.len() as u64);
        let target_counts: Vec<_> = get_counts().map(|count| count + share).collect();
        wait_until("every volume acknowledges more writes", || {
            let counts: Vec<_> = get_counts().zip(target_counts.iter().copied()).collect();
            if counts.iter().all(|(count, target)| count >= target) { Ok(()) } else { Err(counts) }
        });
    }

    /// Stops, reads back every write, and asserts that no request failed or was answered wrongly.
    #[track_caller]
    pub fn finish(self) -> Report {
        let report = self.0.stop().unwrap();
        report.check_success().unwrap_or_else(|failure| panic!("{failure}"));
        report
    }
}
