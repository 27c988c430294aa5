//! One thread of the load generator, from connecting to disconnecting.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use futures_util::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::{sync::watch, task::JoinSet, time::timeout};

use super::{
    LoadConfig, LoadError, RunClock, Target,
    arrivals::Arrivals,
    pattern::RequestSource,
    timer::PreciseTimer,
    volume_load::{Recorder, VolumeLoad},
};
use crate::{
    client::Client,
    report::Report,
    verified_volume::VerifiedVolume,
    verifier::{InitialContent, Verifier},
};

const CONNECT_CONCURRENCY: usize = 64;
/// Volumes that one worker prefills or reads back at a time.
const BULK_CONCURRENCY: usize = 4;
/// An open loop fails new requests while this many are unfinished, which bounds its memory.
const MAX_BACKLOG: usize = 500_000;
/// Keeps a closed loop from spinning on a server that fails every request.
const FAILURE_BACKOFF: Duration = Duration::from_millis(10);

pub struct Assignment {
    pub target: Target,
    pub verifier: Arc<Mutex<Verifier>>,
    pub rate: Option<f64>,
    pub depth: usize,
    pub rng: SmallRng,
}

pub struct Worker {
    pub config: LoadConfig,
    pub assignments: Vec<Assignment>,
    pub control: watch::Receiver<Option<RunClock>>,
}

impl Worker {
    /// Sends on `ready` once its volumes are prepared.
    pub fn run(mut self, ready: mpsc::Sender<()>) -> Result<Report, LoadError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let loads = self.prepare_volumes().await?;
            // The receiver is gone only if the run was abandoned, and then `control` is closed.
            let _ = ready.send(());
            drop(ready);
            let Ok(Some(clock)) = self.control.wait_for(Option::is_some).await.map(|clock| *clock)
            else {
                return Ok(Report::new(0..0));
            };
            let start_ms = clock.get_unix_ms(clock.start);
            let recorder =
                Arc::new(Mutex::new(Recorder { clock, report: Report::new(start_ms..start_ms) }));

            let mut tasks = JoinSet::new();
            match self.config.rate {
                Some(_) => self.run_open_loop(&loads, &recorder, &mut tasks).await?,
                None => self.run_closed_loop(&loads, &recorder, &mut tasks).await,
            }
            recorder.lock().report.window_unix_ms.end = clock.get_unix_ms(Instant::now()) + 1;
            let drain = async { while tasks.join_next().await.is_some() {} };
            if timeout(self.config.timeout, drain).await.is_ok() {
                self.finish_volumes(&loads, &recorder).await;
            }
            tasks.shutdown().await;

            let mut report = std::mem::replace(&mut recorder.lock().report, Report::new(0..0));
            report.unverified_sector_count = loads
                .iter()
                .map(|load| load.volume.verifier.lock().get_unverified_sector_count())
                .sum();
            Ok(report)
        })
    }

    async fn prepare_volumes(&self) -> Result<Vec<Arc<VolumeLoad>>, LoadError> {
        let loads: Vec<_> = stream::iter(&self.assignments)
            .map(|assignment| self.connect_volume(assignment))
            .buffered(CONNECT_CONCURRENCY)
            .try_collect()
            .await?;
        if self.config.initial_content == InitialContent::Prefilled {
            let prefills = stream::iter(&loads).map(async |load| {
                let working_set = load.source.lock().working_set;
                let result = load.volume.prefill_ranges(working_set.list_extents()).await;
                result.map_err(|error| LoadError::Volume { uri: load.uri.clone(), error })
            });
            prefills.buffer_unordered(BULK_CONCURRENCY).try_collect::<()>().await?;
        }
        Ok(loads)
    }

    async fn connect_volume(&self, assignment: &Assignment) -> Result<Arc<VolumeLoad>, LoadError> {
        let Assignment { target, verifier, depth, rng, .. } = assignment;
        let client =
            timeout(self.config.timeout, Client::connect(&target.uri, self.config.timeout))
                .await
                .unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into()))
                .map_err(|error| LoadError::Volume { uri: target.uri.clone(), error })?;
        let source =
            RequestSource::new(&self.config.pattern, client.get_size_bytes(), rng.clone())?;
        let volume = VerifiedVolume { client, verifier: verifier.clone() };
        Ok(Arc::new(VolumeLoad::new(
            target,
            volume,
            source,
            *depth,
            self.config.flushes_each_write,
        )))
    }

    async fn run_open_loop(
        &mut self,
        loads: &[Arc<VolumeLoad>],
        recorder: &Arc<Mutex<Recorder>>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<()> {
        let mut clock = recorder.lock().clock;
        let timer = PreciseTimer::new()?;
        let mut arrivals: Vec<_> = (self.assignments.iter_mut())
            .map(|assignment| {
                let rate = assignment.rate.expect("an open loop assigns rates");
                let rate = self.config.pattern.get_batch_rate(rate);
                Arrivals::new(rate, self.config.bursts, SmallRng::from_rng(&mut assignment.rng))
            })
            .collect();
        let mut schedule: BinaryHeap<_> = (arrivals.iter_mut().enumerate())
            .map(|(index, arrivals)| Reverse((arrivals.generate_arrival(), index)))
            .collect();
        loop {
            while tasks.try_join_next().is_some() {}
            let now = Instant::now();
            let next_arrival = loop {
                let mut earliest = schedule.peek_mut().expect("a worker has a volume");
                let Reverse((arrival, index)) = *earliest;
                let scheduled_at = clock.get_scheduled_time(arrival);
                if scheduled_at > now {
                    break scheduled_at;
                }
                *earliest = Reverse((arrivals[index].generate_arrival(), index));
                let batch = loads[index].source.lock().generate_batch();
                for request in batch {
                    let request = loads[index].schedule_request(request, recorder, scheduled_at);
                    if tasks.len() < MAX_BACKLOG {
                        tasks.spawn(request.execute().map(drop));
                    }
                }
            };
            tokio::select! {
                biased;
                result = self.control.changed() => match (result, *self.control.borrow()) {
                    (Ok(()), Some(new_clock)) => clock = new_clock,
                    _ => return Ok(()),
                },
                result = timer.sleep_until(next_arrival) => result?,
            }
        }
    }

    async fn run_closed_loop(
        &mut self,
        loads: &[Arc<VolumeLoad>],
        recorder: &Arc<Mutex<Recorder>>,
        tasks: &mut JoinSet<()>,
    ) {
        for (load, assignment) in loads.iter().zip(&self.assignments) {
            for _ in 0..assignment.depth {
                let (load, recorder, control) =
                    (load.clone(), recorder.clone(), self.control.clone());
                tasks.spawn(async move {
                    while control.has_changed().is_ok() {
                        let request = load.source.lock().generate_request();
                        let request = load.schedule_request(request, &recorder, Instant::now());
                        if !request.execute().await {
                            tokio::time::sleep(FAILURE_BACKOFF).await;
                        }
                    }
                });
            }
        }
        while self.control.changed().await.is_ok() {}
    }

    async fn finish_volumes(&self, loads: &[Arc<VolumeLoad>], recorder: &Mutex<Recorder>) {
        if self.config.reads_back {
            let read_back = |load| self.read_back_volume(load, recorder);
            stream::iter(loads.iter().map(Arc::as_ref))
                .for_each_concurrent(BULK_CONCURRENCY, read_back)
                .await;
        }
        // A server that never closes the connection changes no result.
        let _ = timeout(
            self.config.timeout,
            join_all(loads.iter().map(|load| load.volume.client.disconnect())),
        )
        .await;
    }

    async fn read_back_volume(&self, load: &VolumeLoad, recorder: &Mutex<Recorder>) {
        let ranges = match self.config.initial_content {
            InitialContent::Prefilled => load.source.lock().working_set.list_extents().collect(),
            _ => load.volume.verifier.lock().get_written_ranges(),
        };
        let total_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        match load.volume.read_ranges(ranges).await {
            Ok(()) => recorder.lock().report.read_back_bytes += total_bytes,
            Err(error) => recorder.lock().record_error(&load.uri, &error),
        }
    }
}
