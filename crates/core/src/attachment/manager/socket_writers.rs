//! Which process writes through an explicit attachment's socket, also while it reconnects.
//!
//! A process whose connection the gateway has ended resends its unanswered writes. So its binding keeps
//! other processes from writing until it exits, or closes its last writable connection itself.

use super::{Binding, BindingKind, ProcessIdentity};
use crate::id::AttachmentId;

/// Returns whether `process` may write through the attachment `id` of a volume that is not shared.
pub fn can_process_write(
    bindings: &[Binding],
    id: AttachmentId,
    process: &ProcessIdentity,
) -> bool {
    let mut socket_bindings = bindings.iter().filter(|binding| binding.id == id);
    match socket_bindings.clone().find(|binding| binding.process == *process) {
        Some(own) => own.kind == BindingKind::SocketWriter,
        None => socket_bindings.all(|other| other.kind != BindingKind::SocketWriter),
    }
}

/// Ends the write access that sharing gave to other processes than `writer`. Returns their bindings.
pub fn demote_other_writers(
    bindings: &mut [Binding],
    id: AttachmentId,
    writer: &ProcessIdentity,
) -> Vec<Binding> {
    let others = bindings.iter_mut().filter(|binding| {
        (binding.id, binding.kind) == (id, BindingKind::SocketWriter) && binding.process != *writer
    });
    let demote = |binding: &mut Binding| {
        binding.kind = BindingKind::FormerSocketWriter;
        binding.clone()
    };
    others.map(demote).collect()
}
