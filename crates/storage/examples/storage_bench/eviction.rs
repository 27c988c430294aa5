//! Keeps a data directory out of the page cache, as on a node whose tables far exceed its memory.

use std::{
    fs::{self, File},
    path::PathBuf,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use rustix::fs::{Advice, fadvise};

const EVICTION_INTERVAL: Duration = Duration::from_millis(20);

/// Its thread ends when it is dropped.
pub struct Evictor {
    _sender: mpsc::Sender<()>,
}

impl Evictor {
    pub fn start(directory: PathBuf) -> Self {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            while receiver.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
                for file in entries.filter_map(|entry| File::open(entry.path()).ok()) {
                    fadvise(&file, 0, None, Advice::DontNeed).expect("file is a regular file");
                }
            }
        });
        Self { _sender: sender }
    }
}
