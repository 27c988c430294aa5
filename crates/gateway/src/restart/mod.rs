//! Replaces the gateway's process, and keeps its Unix sockets.
//!
//! 1. A requester names the new program on the control socket, and the predecessor starts it.
//! 2. The successor checks its configuration, its credentials and etcd, while clients are served.
//! 3. The predecessor suspends its listeners and connections, and sends them.
//! 4. The successor accepts them, and the predecessor exits.
//! 5. The successor starts as after a crash, and takes over the connections' volumes.
//!
//! Invariants:
//! - The successor uses no socket, file or registration before the predecessor has exited. So until
//!   then the predecessor can kill it and continue.
//! - A suspended connection has no outstanding request, so none is lost or repeated.
//! - A restored connection keeps its attachment id. It is closed before the takeover unless the
//!   volume's record lists that id.

mod channel;
pub mod format;
pub mod predecessor;
pub mod request;
pub mod successor;
pub mod suspender;
