# The interface between I/O and the replicas

`coordinator/io` took `&mut OwnedVolume`, so each of its files could change any session, role or record state, and each change of `OpenSession` touched them. `io` also imported `resync`, which imported `io`.

| option | result |
| --- | --- |
| A struct of references to the fields | `fail_session` needs all of them, so it narrows nothing |
| A trait that `io` defines | One implementation, and a type parameter on every function or no iterators. The simulator already tests I/O with real sessions |
| **`VolumeAccess` and `ReplicaView`, with private fields** | I/O reads the record and the window, and changes sessions only through named operations |

I/O still gets the whole `Context`, which holds only the clock and the action queue. The read rounds and the dependency state remain in the session, since the failure detector and the report read them.

The traces of seeds 1 to 40 in each of the 11 modes were identical before and after.
