# A reset anonymous TCP reader reached a later volume

- **Found by:** a model that fixed [named readers](reset-reader-lost-its-entry.md).
- **Symptom:** After a deletion, the reader continued on a new volume of that name.
- **Cause:** Its hangup ended its attachment, because a fence would refuse every anonymous program of its host.
- **Fix:** The record lists interrupted anonymous readers apart from its attachments. They block nothing, and become fences only when the volume is deleted.
- **Test:** `anonymous_reader_that_was_reset_does_not_reach_a_later_volume`; `anonymous_reader_that_disconnected_leaves_no_fence_for_a_later_volume` is its control.
- **Cost:** The later volume refuses that host's anonymous clients until `volume unfence`. A loss of etcd [lost the list](interrupted-reader-lost-with-etcd.md).
