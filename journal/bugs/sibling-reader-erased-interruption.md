# A second reader's `NBD_CMD_DISC` let an interrupted one read a later volume

- **Found by:** the model that made [the change](named-reader-stayed-suspended.md) that caused it.
- **Symptom:** A named TCP reader was reset. Another with its client name came and left. After `delete` and `create`, the first one read the new volume.
- **Cause:** `NBD_CMD_DISC` removed every trace of a named reader, so that a resumed one would not stay suspended.
- **Fix:** Named and anonymous readers share one rule. After an interruption, that command moves the entry to the list of [interrupted readers](anonymous-reader-reached-later-volume.md), which blocks nothing and becomes fences at a deletion.
- **Test:** `interrupted_named_reader_does_not_reach_a_later_volume_after_another_has_disconnected`.
- **Cost:** The later volume refuses that client name until `volume unfence`, even if the interrupted reader itself sent the command. Both cases send the same bytes, so no rule can admit one and refuse the other.
