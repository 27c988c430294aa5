//! The saved clients that the metadata store lacked at the gateway's start, after a possible restore.
//!
//! Either a command has removed them while the gateway was stopped, or the metadata store has lost them.
//! Only a rebuild shows the latter, so they have no effect until then.

use serde::{Deserialize, Serialize};

use crate::{
    attachment::{Attachment, AttachmentState, Attachments},
    id::Name,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MissingClients {
    /// The last rebuild before they were saved.
    rebuilt_at_ms: u64,
    pub attachments: Attachments,
}

fn has_same_client(first: &Attachment, second: &Attachment) -> bool {
    first.client == second.client || first.client.has_same_client_name(&second.client)
}

fn is_fenced(entry: &Attachment) -> bool {
    entry.state == AttachmentState::Fenced
}

impl MissingClients {
    pub fn is_empty(&self) -> bool {
        self.attachments.is_empty()
    }

    /// `remove_recorded_clients` must follow.
    pub fn add_clients(&mut self, saved: &Attachments, rebuilt_at_ms: u64) {
        if self.is_empty() {
            self.rebuilt_at_ms = rebuilt_at_ms;
        }
        for entry in saved.iter_all() {
            self.attachments
                .remove_entries(|it| it.gateway == entry.gateway && it.client == entry.client);
            self.attachments.insert_entry(Attachment { displaced_by: None, ..entry.clone() });
        }
    }

    pub fn remove_recorded_clients(&mut self, recorded: &Attachments) {
        self.attachments.remove_entries(|entry| {
            recorded.iter_all().any(|it| {
                it.id == entry.id
                    || (has_same_client(it, entry) && (is_fenced(it) || !is_fenced(entry)))
            })
        });
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// Does nothing unless the rebuild `rebuilt_at_ms` has followed the save.
    pub fn add_fences(
        &self,
        attachments: &mut Attachments,
        gateway: &Name,
        rebuilt_at_ms: Option<u64>,
    ) {
        if !self.is_empty() && rebuilt_at_ms.is_some_and(|it| it != self.rebuilt_at_ms) {
            attachments.fence_entries(|it| {
                self.attachments.find_by_client(&it.gateway, &it.client).is_some_and(is_fenced)
            });
            attachments.fence_missing_clients(&self.attachments, gateway);
        }
    }
}
