# An ejected member served old data after two restores of etcd

**Found by** a model that read the code. A scenario of the simulator reproduced it.

**Symptom.** A restore erases the commit that ejected C. The next owner replays a write to A, which drops A's prepared entry. A second restore erases that owner's
confirmation, and B is lost and removed. A and C confirm the record. When A then fails, C serves alone, without an acknowledged write.

**Cause.** The confirmation stored `min_takeover_position` only for the members of a prepared entry that some replica still held. B had been the last one.

**Fix.** If a member has lost its history, the confirmation stores the highest position of any replica.

**Test.** `ejected_member_does_not_serve_alone_after_two_restores`, which failed with `StaleRead`.

**Cost.** After such a confirmation, and until the next commit, a takeover needs a replica with that position.
