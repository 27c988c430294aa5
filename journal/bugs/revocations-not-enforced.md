# A controller did not enforce revocations

A model that tested under stress found three cases. The tests are in `rotation`.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A starting controller let a revoked token delete a volume | The list was loaded in the background | Each request reads etcd's list | `starting_controller_never_accepts_a_revoked_token` |
| A running export continued | The token was checked once | A revocation ends a streamed response | `revocation_ends_a_running_export` |
| Concurrent revocations diverged | Each controller adopted its list, then overwrote etcd's | Only a superset replaces etcd's list, and a process enforces the union | `revocation_list_cannot_replace_one_that_its_writer_has_not_seen` |

**Cost.** One more read of etcd for each API request. Its time was not measured.
