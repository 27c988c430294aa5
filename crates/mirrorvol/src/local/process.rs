//! Spawns, finds and signals a local cluster's processes.
//!
//! A pid file can be stale, and its pid reused. So a second file records the process's start time,
//! and signals go through a pidfd that was opened before that time was compared.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::OwnedFd,
        unix::{fs::OpenOptionsExt, process::CommandExt},
    },
    path::PathBuf,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};
use tokio::time::{Instant, sleep};

use super::manifest::Process;

/// A node writes its buffered blocks to the images before it exits.
const STOP_TIMEOUT: Duration = Duration::from_secs(120);
pub const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Handle(OwnedFd);

impl Handle {
    /// Returns the running process, if there is one.
    pub fn find_process(process: &Process) -> Result<Option<Self>> {
        let recorded = fs::read_to_string(get_identity_file(process)).unwrap_or_default();
        let pid = recorded
            .split(' ')
            .next()
            .and_then(|pid| Pid::from_raw(pid.parse::<u32>().ok()?.try_into().ok()?));
        let Some(pid) = pid else { return Ok(None) };
        let handle = match pidfd_open(pid, PidfdFlags::empty()) {
            Ok(pidfd) => Self(pidfd),
            // The latter two mean that the pid now names a thread.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            Err(error) => return Err(error).context("pidfd_open failed (it needs Linux 5.3)"),
        };
        let is_same = read_identity(pid).is_ok_and(|identity| identity == recorded);
        Ok((is_same && !handle.has_exited()).then_some(handle))
    }

    pub fn spawn_process(process: &Process, mut command: Command) -> Result<Self> {
        let log = File::options().create(true).append(true).mode(0o600).open(&process.log_file);
        let log = log.with_context(|| format!("cannot open {:?}", process.log_file))?;
        // Its own process group keeps the terminal's Ctrl-C away from it.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.current_dir("/").spawn();
        let mut child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let handle = Self::record_process(process, Pid::from_child(&child));
        handle.inspect_err(|_| drop(child.kill()))
    }

    /// Makes later commands find `pid` as `process`.
    pub fn record_process(process: &Process, pid: Pid) -> Result<Self> {
        let write_files = || {
            fs::write(get_identity_file(process), read_identity(pid)?)?;
            fs::write(&process.pid_file, format!("{pid}\n"))?;
            io::Result::Ok(Self(pidfd_open(pid, PidfdFlags::empty())?))
        };
        write_files().with_context(|| format!("cannot write {:?}", process.pid_file))
    }

    /// Returns `None` if no process has `pid`.
    pub fn open_process(pid: Pid) -> Option<Self> {
        pidfd_open(pid, PidfdFlags::empty()).ok().map(Self)
    }

    /// True once all threads have exited and their files are closed, even for a zombie.
    pub fn has_exited(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.0, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).context("cannot signal a process of the cluster"),
        }
    }
}

/// Returns whether the process that was last spawned has the socket with this inode open.
pub fn has_open_socket(process: &Process, inode: u64) -> bool {
    let pid = fs::read_to_string(&process.pid_file).unwrap_or_default();
    let expected = PathBuf::from(format!("socket:[{inode}]"));
    let mut entries =
        fs::read_dir(format!("/proc/{}/fd", pid.trim())).into_iter().flatten().flatten();
    entries.any(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == expected))
}

fn get_identity_file(process: &Process) -> PathBuf {
    process.pid_file.with_extension("identity")
}

/// Returns `PID START_TIME BOOT_ID`, which no other process of this machine ever has.
fn read_identity(pid: Pid) -> io::Result<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // The start time is field 22. Field 2, the command in parentheses, may contain spaces.
    let start_time = status.rsplit(')').next().and_then(|rest| rest.split_whitespace().nth(19));
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(format!("{pid} {} {boot_id}", start_time.ok_or(io::ErrorKind::InvalidData)?))
}

#[derive(Clone, Copy)]
pub enum StopMethod {
    Terminate,
    Kill,
}

pub fn resume_processes(processes: &[Process]) -> Result<()> {
    processes.iter().try_for_each(|process| {
        Handle::find_process(process)?.map_or(Ok(()), |handle| handle.send_signal(Signal::CONT))
    })
}

/// Signals all processes before it waits for any, so that a rack fails at once.
pub async fn stop_processes(processes: &[&Process], method: StopMethod) -> Result<()> {
    let mut running = Vec::new();
    for process in processes {
        running.extend(Handle::find_process(process)?.map(|handle| (process, handle)));
    }
    let signals: &[_] = match method {
        // A process that SIGSTOP has paused handles SIGTERM only after SIGCONT.
        StopMethod::Terminate => &[Signal::TERM, Signal::CONT],
        // All are paused first, so that none reacts to the end of another.
        StopMethod::Kill => &[Signal::STOP, Signal::KILL],
    };
    for &signal in signals {
        running.iter().try_for_each(|(_, handle)| handle.send_signal(signal))?;
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for (process, handle) in &running {
        while !handle.has_exited() {
            ensure!(
                Instant::now() < deadline,
                "{} did not exit within {STOP_TIMEOUT:?}: see {:?}, or use `mirrorvol local kill`",
                process.name,
                process.log_file
            );
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
