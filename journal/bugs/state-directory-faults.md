# Faults of `state_dir` lost a fence, fenced a guest or stalled it

A model that tested [that directory](fence-lost-with-host-restart.md) found three bugs.

| symptom | cause | fix |
| --- | --- | --- |
| After a briefly full disk and a loss of etcd, a fenced guest overwrote its successor | A failed write was not repeated, and only TCP clients depended on it | It is repeated every second. A writer is refused while the file lacks its predecessor's fence |
| A refused client left the suspended guest fenced | The refusal counted as a timeout | It ends a new client's attachment, which reverts the fence |
| A hung disk delayed each connection by 15 s | Each waited for every change of the file | Changes that no fence depends on get 1 s |

- **Tests:** `failed_state_directory_refuses_a_successor_without_fencing_the_guest_and_is_written_later`, `hung_state_directory_does_not_delay_a_unix_client_by_the_save_timeout`.
- **Cost:** A gateway whose disk has failed admits no writer in place of a suspended one.
