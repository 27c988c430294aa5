//! Which process writes through an explicit attachment's socket, also while it reconnects.
//!
//! A process whose connection the gateway has ended resends its unanswered writes. So its binding keeps
//! other processes from writing until it exits, or closes its last writable connection itself.
//! After a close without an announcement, it may return only until another process has written.

use super::{Binding, BindingKind, ProcessIdentity};
use crate::id::AttachmentId;

/// Returns whether a process with the binding `own` may write through the attachment `id` of a volume
/// that is not shared.
pub fn can_process_write(bindings: &[Binding], id: AttachmentId, own: Option<&Binding>) -> bool {
    let mut socket_bindings = bindings.iter().filter(|binding| binding.id == id);
    match own {
        Some(own) if own.kind != BindingKind::DisconnectedSocketWriter => {
            own.kind == BindingKind::SocketWriter
        }
        _ => socket_bindings.all(|other| other.kind != BindingKind::SocketWriter),
    }
}

/// Ends the write access of other clients than `writer`. Returns their bindings as they were.
pub fn demote_other_writers(
    bindings: &mut [Binding],
    id: AttachmentId,
    writer: &ProcessIdentity,
) -> Vec<Binding> {
    let others = bindings.iter_mut().filter(|binding| {
        binding.id == id
            && matches!(
                binding.kind,
                BindingKind::SocketWriter | BindingKind::DisconnectedSocketWriter
            )
            && !binding.process.is_same_process(writer)
    });
    let demote = |binding: &mut Binding| {
        let demoted = build_demoted_binding(binding);
        std::mem::replace(binding, demoted)
    };
    others.map(demote).collect()
}

pub fn build_demoted_binding(binding: &Binding) -> Binding {
    Binding { kind: BindingKind::FormerSocketWriter, ..binding.clone() }
}
