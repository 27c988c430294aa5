//! The readiness protocol of systemd's `Type=notify`.

/// Tells the service manager that the daemon's sockets accept connections. It does nothing unless
/// the environment has `NOTIFY_SOCKET`.
pub fn notify_ready() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot write to NOTIFY_SOCKET");
    }
}

/// Tells the service manager that `pid` is the service's main process, so that this one can exit.
pub fn notify_main_pid(pid: u32) -> std::io::Result<()> {
    sd_notify::notify(&[sd_notify::NotifyState::MainPid(pid)])
}
