//! Detects the events that a watch has lost or repeated.
//!
//! The audit keeps the revision of each key as the watch has delivered it, and compares those with a
//! periodic listing. A difference is a loss if no event of that key arrives before the next listing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The time between two listings. A lost event is found within twice this.
pub const AUDIT_INTERVAL: Duration = Duration::from_secs(10);

/// The consumer must read its keys again, and start a new watch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LostEvent<K> {
    #[error("it skipped revision {0}")]
    SkippedRevision(i64),
    #[error("it lacks a change of {0:?}")]
    OutdatedKey(K),
}

#[derive(Clone, Copy, Debug)]
struct KeyChange {
    revision: i64,
    is_deletion: bool,
}

#[derive(Clone, Debug)]
pub struct WatchAudit<K> {
    /// Includes the deletions after `listed_revision`.
    last_changes: BTreeMap<K, KeyChange>,
    listed_revision: i64,
    delivered_revision: i64,
    /// The keys that differed from the last listing, and have had no event since.
    differing_keys: BTreeSet<K>,
    /// The watch covers all keys of the store, so every revision has an event.
    expects_every_revision: bool,
}

impl<K: Clone + Ord> WatchAudit<K> {
    /// The watch starts after `revision`, at which `keys` existed, each with its last change's revision.
    pub fn new(
        revision: i64,
        keys: impl IntoIterator<Item = (K, i64)>,
        expects_every_revision: bool,
    ) -> Self {
        let build_put = |(key, revision)| (key, KeyChange { revision, is_deletion: false });
        Self {
            last_changes: keys.into_iter().map(build_put).collect(),
            listed_revision: revision,
            delivered_revision: revision,
            differing_keys: BTreeSet::new(),
            expects_every_revision,
        }
    }

    /// Records the events of one transaction: each listed key, and whether it was deleted. Returns false
    /// if `revision` is not new, in which case its events must not be delivered.
    pub fn record_events(
        &mut self,
        revision: i64,
        events: impl IntoIterator<Item = (K, bool)>,
    ) -> Result<bool, LostEvent<K>> {
        if revision <= self.delivered_revision {
            return Ok(false);
        }
        if self.expects_every_revision && revision > self.delivered_revision + 1 {
            return Err(LostEvent::SkippedRevision(self.delivered_revision + 1));
        }
        self.delivered_revision = revision;
        for (key, is_deletion) in events {
            self.differing_keys.remove(&key);
            self.last_changes.insert(key, KeyChange { revision, is_deletion });
        }
        Ok(true)
    }

    /// Takes the `keys` that existed at `revision`. That may be older or newer than the last event.
    pub fn compare_listing(
        &mut self,
        revision: i64,
        keys: impl IntoIterator<Item = (K, i64)>,
    ) -> Result<(), LostEvent<K>> {
        if let Some(key) = self.differing_keys.pop_first() {
            return Err(LostEvent::OutdatedKey(key));
        }
        if revision < self.listed_revision {
            return Ok(());
        }
        self.listed_revision = revision;
        self.last_changes.retain(|_, change| !change.is_deletion || change.revision > revision);
        let mut listed_revisions = BTreeMap::from_iter(keys);
        for (key, change) in &self.last_changes {
            let listed_revision = listed_revisions.remove(key);
            if change.revision <= revision && listed_revision != Some(change.revision) {
                self.differing_keys.insert(key.clone());
            }
        }
        self.differing_keys.extend(listed_revisions.into_keys());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INITIAL_KEYS: [(&str, i64); 2] = [("first", 3), ("second", 5)];

    fn start_audit() -> WatchAudit<&'static str> {
        WatchAudit::new(10, INITIAL_KEYS, false)
    }

    #[test]
    fn lost_creation_update_and_deletion_are_found_by_the_second_listing() {
        for (listing, lost_key) in [
            (&[("first", 3), ("second", 12), ("third", 11)][..], "third"),
            (&[("first", 11), ("second", 12)], "first"),
            (&[("second", 12)], "first"),
        ] {
            let mut audit = start_audit();
            assert_eq!(audit.record_events(12, [("second", false)]), Ok(true));
            assert_eq!(audit.compare_listing(12, listing.to_vec()), Ok(()));
            let result = audit.compare_listing(12, listing.to_vec());
            assert_eq!(result, Err(LostEvent::OutdatedKey(lost_key)));
        }
    }

    #[test]
    fn event_that_arrives_after_the_listing_is_not_lost() {
        let mut audit = start_audit();
        assert_eq!(audit.compare_listing(11, [("second", 11)]), Ok(()));
        assert_eq!(audit.record_events(11, [("first", true), ("second", false)]), Ok(true));
        assert_eq!(audit.compare_listing(11, [("second", 11)]), Ok(()));
    }

    #[test]
    fn stale_listing_shows_no_loss() {
        let mut audit = start_audit();
        assert_eq!(audit.record_events(11, [("first", true), ("third", false)]), Ok(true));
        assert_eq!(audit.compare_listing(2, [("deleted", 2)]), Ok(()));
        assert_eq!(audit.compare_listing(10, INITIAL_KEYS), Ok(()));
        assert_eq!(audit.compare_listing(11, [("second", 5), ("third", 11)]), Ok(()));
        assert_eq!(audit.compare_listing(10, INITIAL_KEYS), Ok(()));
        assert_eq!(audit.compare_listing(11, [("second", 5), ("third", 11)]), Ok(()));
    }

    #[test]
    fn repeated_revision_is_not_delivered() {
        let mut audit = start_audit();
        assert_eq!(audit.record_events(9, [("first", false)]), Ok(false));
        assert_eq!(audit.record_events(12, [("first", false)]), Ok(true));
        assert_eq!(audit.record_events(12, [("first", false)]), Ok(false));
    }

    #[test]
    fn watch_of_all_keys_fails_at_its_first_skipped_revision() {
        let mut audit = WatchAudit::new(10, INITIAL_KEYS, true);
        assert_eq!(audit.record_events(11, []), Ok(true));
        assert_eq!(audit.record_events(13, []), Err(LostEvent::SkippedRevision(12)));
    }
}
