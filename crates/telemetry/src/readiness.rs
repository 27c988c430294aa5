//! The readiness protocol of systemd's `Type=notify`.

/// Tells the service manager that the daemon's sockets accept connections. It does nothing unless
/// the environment has `NOTIFY_SOCKET`.
pub fn notify_ready() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot write to NOTIFY_SOCKET");
    }
}
