# A rebuild marked a snapshot as damaged that followed the deletion of all others

**Found by** the simulator, in seed 90182712 of `--profile restores --snapshots` at b1826d2.

**Symptom.** A lagging replica was promoted during a creation, and etcd was then restored and rebuilt. The intact snapshot was `damaged`.

**Cause.** A directory without a copy [counts as format 2's](format-2-damage-after-rebuild.md). The copy of an empty directory is zero too, but only a volume's
first creation wrote the copy before the directory.

**Fix.** Every creation in an empty directory writes the copy first.

**Test.** `partial_creation_after_the_last_deletion_is_not_taken_for_format_2`.

**Cost.** None.
