# Waits for a replica that has stalled

## Problem

Four of 650,000 seeds left a volume read-only for more than 15 s, although the working nodes sufficed. Each had a node that kept its connections and did no work.

| seeds, with `--snapshots` | cause | rule now |
| --- | --- | --- |
| general 5040291, 5059990 | A replica with the only copy of a snapshot's block waited for another replica's resync. A target with a hung disk keeps reporting, so that wait had no end | The wait ends once that resync has not advanced for 5 s |
| space 5017957 | The check before a resync asked a hung source for 10 s, and then chose it again | 5 s if there is another source, and a source that timed out is chosen last for 5 min |
| general 5071094 | A resync waited 10 s for its only source, although a second had returned, and then 5 s for the first again | A stalled resync that writes wait for restarts after 5 s if its plan lacks a source |

Omitting a hung source from the resync's plan would save another 5 s. It was not done, because that source may hold the last copy of a block.

## Other seeds of that run

- 43 seeds expected service from a record that a refused rebuild had marked. Only another rebuild clears that mark, so the check was wrong. The oracle still checks the marks that owners write.
- In space 5052731 a majority sealed the record while its third member was absent and lacked a write. The controller took the seal as proof for all three, reported that member in sync, and never resynced it.
- In space 5000766 and 5015665 a node had lost its index, its free space and its reserve. It cannot start, as after the loss of its log.
