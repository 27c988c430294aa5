# A quarantine does not reject a promotion

## Problem

The rebuild dropped each branch whose replicas were all quarantined. That reverted a promotion without an operator in two seeds:

| seed | cause |
| --- | --- |
| restores 6308351 | A quarantined replica was promoted. The entry was committed but not activated, so the replica still had its earlier quarantine |
| restores 6108255, with snapshots | An owner that was cut off from etcd during a restore quarantined a replica that was promoted on the restored record |

| option | result |
| --- | --- |
| Ignore the quarantine of a replica that has only prepared its promotion | Not built. It covers only the first seed |
| Quarantine only with a confirmed record | Not built. The owner of the second seed cannot know of the gap |
| A quarantine rejects no branch with a promotion that another branch lacks | Chosen. After two competing promotions and a loss of etcd, the operator now chooses |

## False alarms (model-labelled)

| seeds | cause | change |
| --- | --- | --- |
| majority 6339182, general 7795533 | Both members with the write were rolled back. All three answered, and one failed while the owner loaded retained writes | That answer still counts, if it showed no later write |
| restores 6375854 | One member of an unused head was wiped and the other rolled back. The oracle reset for the rebuild, and still required that head as the parent | No parent is required after such a reset, if the floor shows no write in the head |
| general 6405419, with snapshots | Both members were removed nodes. One had restarted since its removal, so it counted as intact | A rebuild that gives up a removed node loses its current incarnation |
| general 8099791 | A node was assigned between a valid confirmation and the retry of its swap | A node that was assigned after the gap need not have a history |
| restores 6374506, and 6071096 with snapshots | The stored record already named the right history, so the rebuild had no step. The modelled operator took that for a refusal and chose the other one | The operator accepts it |

## What `volume resolve` waits for

It took any report with an incarnation as the owner's decision on a replica that equals the kept one. A promotion's commit has such a report, and the quarantines are recorded only after the adoption. If the record lacked that quarantine, the replica was not listed for erasure.
Waiting for a state other than `behind` would time out on a replica that waits for its resync. The report now has `may_have_diverged`, and `resolution_scenarios` has the case.
