# An unfinished copy beside a promotion of a lower epoch

## Problem

Restores seeds 20045650 and 20052108, the same profile's 20022575 and 20031649 with snapshots, and majority seed 20033571 with snapshots failed with
`FalseQuarantine`. All have the same order of events:

1. A promotion is prepared, but another owner takes over before its commit.
2. A later owner starts a resync in the old head, and commits no generation.
3. The late mark of an earlier restore causes a rebuild, which commits the prepared promotion.
4. The next owner quarantines the copy, because a promotion follows its `stream_generation`.

The oracle accepted such a quarantine only if `resync_epoch` was below `last_forced_epoch`.

## Options

| option | result |
| --- | --- |
| Resync a copy whose epoch exceeds the promotion's | Rejected without a run. An owner that a restore has erased leaves the same state, and its copy may hold an acknowledged write above its `stream_acked_sequence` |
| Let the rebuild drop a promotion below a later fence | Rejected without a run. Epochs repeat, so that fence may precede a committed promotion |
| The oracle compares generations | Chosen. All five seeds converge |

The oracle now requires a committed promotion in the head's ancestry from which the copy's generation does not descend. It uses `last_forced_epoch`
only after a rebuild, which also counts a truncated lineage there.

## Wrong guesses

- The seeds looked like a regression of the product, since they appeared with `stream_generation`. That change had converted the oracle's check of resyncs to generations, but not its check of quarantines.
- The first scenario passed without the fix. It waited for the report of the quarantine, which preceded the node's record.
