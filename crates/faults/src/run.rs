//! One run: starts a cluster and its clients, injects rounds of faults, and checks the result.

use std::{
    collections::BTreeMap,
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use mirrorvol_api::{AttachmentStatus, VolumeStatus};
use mirrorvol_bench::{client::NbdUri, local_cluster::Topology};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    FaultKind, SiteRecovery,
    checker::{HistorySummary, check_history},
    cluster::Cluster,
    history::{Recorder, read_history},
    options::Options,
    workload::{Clients, Progress, Volume},
};

pub(crate) const GATEWAY_COUNT: usize = 2;

#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub load_seconds: u64,
    pub fault_counts: BTreeMap<FaultKind, u64>,
    /// Evidence that the faults had their effect, such as `lost_unsynced_sectors`.
    pub effect_counts: BTreeMap<&'static str, u64>,
    pub site_recoveries: Vec<SiteRecovery>,
    /// The sum of the volumes' last generation numbers.
    pub generation_count: u64,
    pub zero_audit_counter_count: u64,
    pub compared_image_count: u64,
    #[serde(flatten)]
    pub history: HistorySummary,
}

/// A volume name, with the volume that it has now and that volume's clients.
pub(crate) struct VolumeSlot {
    pub name: String,
    pub volume: Mutex<Arc<Volume>>,
    pub clients: Mutex<Option<Clients>>,
}

impl VolumeSlot {
    pub fn get_volume(&self) -> Arc<Volume> {
        self.volume.lock().clone()
    }

    pub fn start_clients(&self, random: &mut Rng) {
        *self.clients.lock() = Some(Clients::start(&self.get_volume(), random));
    }

    pub fn stop_clients(&self) {
        *self.clients.lock() = None;
    }
}

pub(crate) struct Run {
    pub volumes: Vec<VolumeSlot>,
    pub cluster: Cluster,
    pub options: Options,
    pub recorder: Arc<Recorder>,
    pub quarantined_volume: Mutex<Option<VolumeStatus>>,
    pub fault_counts: Mutex<BTreeMap<FaultKind, u64>>,
    pub site_recoveries: Mutex<Vec<SiteRecovery>>,
    /// A file was damaged since the last scrub.
    pub has_latent_corruption: AtomicBool,
    /// The volumes that exist besides `volumes`, as the parents of clones.
    pub parent_count: AtomicUsize,
    effect_counts: Mutex<BTreeMap<&'static str, u64>>,
    next_volume_index: AtomicU64,
}

/// The id is part of the socket's path, so no two volumes have the same.
pub(crate) fn format_attachment_id(volume_index: u64, gateway_index: usize) -> String {
    format!("{:015x}{gateway_index:x}", volume_index + 1)
}

pub fn run_faults(options: Options) -> Result<Report> {
    let (seed, history_path) = (options.seed, options.get_history_path());
    options.list_fault_kinds()?;
    ensure!(
        !options.directory.exists(),
        "--directory {:?} exists: choose a new one",
        options.directory
    );
    fs::create_dir_all(&options.directory)?;
    let recorder = Arc::new(Recorder::create(&history_path)?);
    let run = Run::start(options, recorder.clone())?;
    let start = Instant::now();
    let result = run.inject_rounds(&mut Rng::with_seed(seed));
    run.stop_all_clients();
    let load_seconds = start.elapsed().as_secs();
    let result = result.and_then(|()| {
        let generation_count = run.wait_until_healthy()?.iter().map(|it| it.generation).sum();
        Ok((generation_count, run.compare_replicas(true)?))
    });
    recorder.flush_file()?;
    // A wrong answer or a panic is reported first, because it may explain the other failures.
    let history = check_history(&read_history(&history_path)?)?;
    run.check_logs()?;
    let (generation_count, compared_image_count) = result?;
    Ok(Report {
        seed,
        load_seconds,
        fault_counts: run.fault_counts.lock().clone(),
        effect_counts: run.effect_counts.lock().clone(),
        site_recoveries: run.site_recoveries.lock().clone(),
        generation_count,
        zero_audit_counter_count: run.cluster.audit_check_count.load(Ordering::Relaxed),
        compared_image_count,
        history,
    })
}

impl Run {
    fn start(options: Options, recorder: Arc<Recorder>) -> Result<Self> {
        let (racks, nodes_per_rack) = (options.racks.into(), options.nodes_per_rack.into());
        let topology = Topology { racks, nodes_per_rack, gateways: GATEWAY_COUNT, etcd_members: 3 };
        let directory = options.directory.canonicalize()?.join("cluster");
        let mut run = Self {
            volumes: Vec::new(),
            cluster: Cluster::start(&options, &directory, topology)?,
            options,
            recorder,
            quarantined_volume: Mutex::default(),
            fault_counts: Mutex::default(),
            site_recoveries: Mutex::default(),
            has_latent_corruption: false.into(),
            effect_counts: Mutex::default(),
            parent_count: 0.into(),
            next_volume_index: 0.into(),
        };
        let names: Vec<_> = (0..run.options.volume_count).map(|i| format!("volume-{i}")).collect();
        run.cluster
            .create_volumes(&names, run.options.volume_mib << 20)
            .context("cannot create the volumes")?;
        for name in names.iter().skip(1).step_by(2) {
            run.cluster.run_command(&["volume", "quorum", name, "majority"])?;
        }
        let mut random = Rng::with_seed(!run.options.seed);
        for name in names {
            let volume = run.build_volume(&name)?.into();
            let slot = VolumeSlot { volume, name, clients: None.into() };
            slot.start_clients(&mut random);
            run.volumes.push(slot);
        }
        Ok(run)
    }

    /// Gives each gateway its attachment of the volume, unless it has that. Returns their URIs.
    pub fn attach_gateways(&self, name: &str, volume_index: u64) -> Result<Vec<NbdUri>> {
        let attach = |gateway_index| {
            let gateway = format!("--gateway=gateway-{gateway_index}");
            let id = format!("--id={}", format_attachment_id(volume_index, gateway_index));
            let protocol = format!("--protocol={}", self.options.protocol);
            let command = ["volume", "attach", name, &gateway, &id, &protocol, "--migrate"];
            let status: AttachmentStatus =
                self.retry_operation(|| Ok(self.cluster.query_json(&command)?))?;
            Ok(status.uri.context("the attachment has no URI")?.parse()?)
        };
        (0..GATEWAY_COUNT).map(attach).collect()
    }

    /// Attaches a newly created volume, and returns the clients' view of it.
    pub fn build_volume(&self, name: &str) -> Result<Arc<Volume>> {
        let index = self.next_volume_index.fetch_add(1, Ordering::Relaxed);
        Ok(Arc::new(Volume {
            index,
            uris: self.attach_gateways(name, index)?,
            recorder: self.recorder.clone(),
            request_interval: self.options.request_interval,
            progress: Progress::default(),
        }))
    }

    pub fn count_effect(&self, name: &'static str, count: u64) {
        *self.effect_counts.lock().entry(name).or_default() += count;
    }

    pub fn stop_all_clients(&self) {
        for slot in &self.volumes {
            slot.clients.lock().iter().for_each(Clients::request_stop);
        }
        self.volumes.iter().for_each(VolumeSlot::stop_clients);
    }
}
