//! The history file: one JSON line for each request, with its reply, and for each fault.

use std::{
    fs::File,
    io::{BufReader, BufWriter, Write},
    ops::Range,
    path::Path,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use mirrorvol_bench::sector::{SECTOR_BYTES, SectorLabel};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Unix nanoseconds from a monotonic clock. No two times of one history are equal.
pub type Time = u64;

/// The `error` of a request without a reply.
pub const DISCONNECTION_ERROR: &str = "connection closed";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Request(Request),
    Note {
        time: Time,
        text: String,
    },
    /// No running replica of the volume could be proven current in this interval.
    RequiredRefusal {
        volume_index: u64,
        interval: Range<Time>,
    },
    /// No request that starts and ends in this interval may fail, except by that gateway's timeout.
    RequiredService {
        interval: Range<Time>,
        short_timeout_gateway_index: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Read,
    /// Its sectors are labelled with its start time.
    Write,
    WriteZeroes,
    Trim,
}

/// One transmission. A resent request is another request, so each takes effect at most once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// A volume that is deleted and created again gets another index.
    pub volume_index: u64,
    pub gateway_index: usize,
    pub connection_id: u64,
    pub operation: Operation,
    pub sectors: Range<u64>,
    pub start: Time,
    /// When the reply had arrived, or the connection had been closed.
    pub end: Time,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// What a read returned, as runs of sectors.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub contents: Vec<(Content, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Zeros,
    /// What the write with this start time sent for this sector.
    Write(Time),
    /// Corrupt data, or that of another sector or volume.
    Invalid,
}

impl Request {
    fn get_label(&self, sector_index: u64, write_id: Time) -> SectorLabel {
        SectorLabel { run_id: 0, volume_index: self.volume_index, sector_index, write_id }
    }

    pub fn get_offset_bytes(&self) -> u64 {
        self.sectors.start * SECTOR_BYTES as u64
    }

    pub fn get_length_bytes(&self) -> u32 {
        (self.sectors.end - self.sectors.start) as u32 * SECTOR_BYTES as u32
    }

    pub fn generate_data(&self) -> Vec<u8> {
        let mut data = vec![0; self.get_length_bytes() as usize];
        for (sector, index) in data.as_chunks_mut().0.iter_mut().zip(self.sectors.clone()) {
            self.get_label(index, self.start).fill_sector(sector);
        }
        data
    }

    pub fn decode_contents(&mut self, data: &[u8]) {
        for (sector, index) in data.as_chunks().0.iter().zip(self.sectors.clone()) {
            let label = self.get_label(index, SectorLabel::decode(sector).write_id);
            let content = if *sector == [0; SECTOR_BYTES] {
                Content::Zeros
            } else if label.matches_sector(sector) {
                Content::Write(label.write_id)
            } else {
                Content::Invalid
            };
            match self.contents.last_mut() {
                Some((last, sector_count)) if *last == content => *sector_count += 1,
                _ => self.contents.push((content, 1)),
            }
        }
    }

    /// Returns `Invalid` if the reply does not cover `sector_index`.
    pub fn get_content(&self, sector_index: u64) -> Content {
        let mut run_end = self.sectors.start;
        let run = self.contents.iter().find(|(_, sector_count)| {
            run_end += sector_count;
            sector_index < run_end
        });
        run.map_or(Content::Invalid, |(content, _)| *content)
    }
}

pub struct Recorder {
    origin: (Instant, Time),
    last_time: Mutex<Time>,
    file: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self {
            origin: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as Time),
            last_time: Mutex::new(0),
            file: Mutex::new(BufWriter::new(file)),
        })
    }

    pub fn read_clock(&self) -> Time {
        let mut last_time = self.last_time.lock();
        *last_time =
            (self.origin.1 + self.origin.0.elapsed().as_nanos() as Time).max(*last_time + 1);
        *last_time
    }

    pub fn record_event(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("an event has only string keys");
        writeln!(self.file.lock(), "{line}").expect("cannot write the history file");
    }

    /// Also prints `text`, with the time format of the daemons' logs.
    pub fn record_note(&self, text: String) {
        eprintln!("{} {text}", humantime::format_rfc3339_millis(SystemTime::now()));
        self.record_event(&Event::Note { time: self.read_clock(), text });
    }

    pub fn flush_file(&self) -> Result<()> {
        self.file.lock().flush().context("cannot write the history file")
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    let events = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
    events.collect::<Result<_, _>>().with_context(|| format!("{path:?} is not a history file"))
}
