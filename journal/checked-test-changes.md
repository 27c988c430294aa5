# Review of changed tests and checks after 6142089b

Model-labelled: a model that wrote none of these changes read each diff, and asked which product bug the new version could hide.

## The simulator

| change | verdict |
| --- | --- |
| `is_given_up` in `oracle/limits.rs` | As strict. It needs a lost head, a `--keep-generation` of exactly the adopted generation against that head, and a copy that has diverged in both directions. Without the option, its test still gets `LostWrite` |
| The operator promotes if no assigned replica has the record's acknowledged write | As strict. `LostWrite` and `SilentDiscard` judge the loss when it happens, before this rule runs, and the oracle must have seen the write |
| `has_stored_write` accepts a write of the parent generation | **Tightened.** It also accepted a write that a takeover had discarded, so the operator could have promoted past a wrong acked position. The parent now counts only up to the start, or if the same owner prepared the generation. Seed 160205738 still passes |
| `check_last_snapshot_copy` skips a damaged snapshot | **Tightened.** `check_snapshot_list` excuses a damaged snapshot after a promotion too, so none checked that it stays until its deletion. It must now be listed unless that was requested. Seeds 160192884 and 160194325 still pass |
| Zeros are expected under stray data | As strict. It names the blocks that one recovery found, each for one install |
| `has_seen_revert` | **Replaced.** After any revert, a diff could list any tracked block. A revert or an import must now have written that block between the two snapshots. A new test forges both other cases |
| The operator deletes the snapshots of a clone whose copy a lost block stops | Accepted. The status must name the block, and a fault must explain that same block |
| The operator skips a deletion that the record refuses | Stricter |
| A clone's stored zero has two meanings once a client has zeroed the sector | Accepted. Only the checks of disks are weaker, and only until the clone is flat. Reads are checked exactly |
| `wait_until_flat` accepts any error of the copy while any block may be lost | Loose, and unchanged. It can hide a copy that stops for another cause in such a run, but no wrong read |

One check was wrong. In seed 300001423 of `--profile reverts --snapshots --clones`, a group's attempt was aborted, a revert ran, and the same command's next attempt succeeded.
The oracle compared that snapshot with the registers of the first attempt. A revert now drops them, so the next attempt is checked from its own start.

Seed 302003951 of `--profile restores --snapshots` fails with `LostWrite`, and stays open. Under `min_write_replicas` 1, the head's only member acknowledged write 5 and was wiped.
The rebuild gave that node up and returned to the parent generation, of whose members one has write 5 and one has write 4. The oracle requires it on both. The run ends before any read.

## Other tests

| change | verdict |
| --- | --- |
| `volume_that_fits_on_no_node_fills_no_other_node` has twice the sizes | As strict. The bound of 88 MiB still exceeds the 83 MiB that are free without moves, and the percentages are unchanged |
| The tests of the manual's backup script are deleted | So is the script. `backups.rs` tests a replaced snapshot, a missing base and truncated streams through the commands |
| The schedule in `capacity.rs`, and the pause in `pacing.rs` | They follow the new checkpoint policy. The schedule keeps its two-sided bound of 2 MiB, and the pause is checked for 300 commits instead of 40 |
| `released_direct.rs` completes only log operations | Its assertions are unchanged |
| The fault runner reads only the volume's size of an image | As strict. It compared only that prefix before |
| `--protocol vhost-user` and `volume list --node RACK` are no longer refused | They are features now, and each test refuses another value |

## `bitmap-power-loss`

The scenario timed out when a volume's last client disconnected while both members had no power. The owner could not record a clean release, and every member had restarted.
Nothing then excludes that the absent node has writes which both members have lost, so the refusal is the [documented limit](../docs/promises.md#limits).

The scenario now pins one client to each volume. It still requires a write after each power loss while the rack is down, which is how it catches a log that is not synced.
The other option was to start the rack when a volume waits for it. That would have hidden those planted bugs. Pinning gives up takeovers during this scenario; `power-loss` still overlaps with them.
