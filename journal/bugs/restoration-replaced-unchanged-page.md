# A restoration destroyed the last copy of an unchanged map page

**Found by** a model that tested the core.

**Symptom.** A map page was corrupt on both members, and an unsaved block on the absent third replica. After its return, the snapshot had lost that block for good, although the members held it.

**Cause.** On a writable volume the restorer preferred ordinary writes. They replace the page with explicit entries, and a block that the replica cannot read stays lost.
The resync then overwrote the replica's valid page.

**Fix.** A corrupt page is first repaired in place, if the replica's copy matches the source's checksum. Any concurrent write used to cancel such a repair, so it could not succeed under load.
Now only a write to the same block does.

**Test.** `restoration_keeps_the_last_copy_of_an_unchanged_page`.

**Cost.** One read and one inspection for each corrupt page. A page whose checksum is lost too has [its own entry](restoration-replaced-page-without-checksum.md).
