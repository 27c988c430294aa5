# Format negotiation

## Problem

Every change of a format stopped all guests, took 16 steps and had no way back. One ALPN name and one etcd format were compiled in, and
the wire and etcd serialized domain types, so a refactoring could change them.

## Decisions

**A format only adds to its predecessor, and readers accept both at all times.** Then nothing needs a barrier: each daemon activates the
new format when its watch reports it, and a daemon that cannot store it keeps working in the former one.

**The wire does not know the active format.** The first plan passed the handle to each connection, to close those that had negotiated a
lower format. That would have stopped a former gateway that was merely cut off from etcd, for no gain: an unknown variant or a further
field already fails the decoder (`gated_additions_are_accepted_and_the_former_release_refuses_them`).

**A guard key orders registrations and the finalization.** The full stop's raise requires that no registration changed since its check.
Gateways rewrite theirs every 2 s under load, so that condition would rarely hold in a running fleet (reasoned, not measured). A condition on
`create_revision` misses a rolled-back daemon that replaces its predecessor's key. So the first write of a registration also writes
`registration-guard`, and requires the value of `format` that the daemon has read. Two tests inject the competing write after each of etcd's replies.

**The file names its cluster.** Without the id, a disk of another cluster would raise this one's format before recovery refused the disk.

**Controllers store the format too.** They had no directory. A best-effort file was rejected, because a controller that silently stayed
at the former format would refuse new features. The cost is one more precondition for installations without the packaged unit.

**`Gated<T>` marks each addition.** The options:

| option | result |
| --- | --- |
| Check the active format in each encoder | Needs the handle in the wire, the log and every etcd call, and fails at run time |
| Annotate fields in the macros, and compute a value's format | Does not cover types with plain serde, and still needs the run-time check |
| A wrapper whose only constructor needs the active format | Chosen. A missing check does not compile. Its `Serialize` sets a thread-local flag, which gives the etcd header and sorts the fixtures by format |

**An etcd value's header is the lowest format that holds it,** not the active one. Swaps compare the header and the hash, so a header that followed
the active format would make the first swap of every record fail after the finalization, and cost a second round trip.

**Fixtures are sampled through `Deserialize`.** A list of samples misses the next variant. A round trip alone misses two swapped fields of one type,
so each line also has the fields by name.

**The write's stored type borrows its blocks.** The conversion macros clone each `Bytes`, and the first clone of one that came from a full `Vec` allocates.

**The check of a full stop uses the former controller's API,** not etcd. A volume's health is computed by the controller, and any other use of etcd by the
new build would raise the format once no former daemon was registered.

## Runs

All on debug builds, tmpfs and a loaded machine.

| run | result |
| --- | --- |
| `scripts/test-upgrade --guest`, twice, at 600 requests/s | No failed request, wrong answer or guest error. The longest request took 130 and 116 ms, crashes included |
| The six steps from 6e9e929, with 6 nodes and 3 volumes, twice | The check named a stopped node, its volumes and a plain client. From the first stop to healthy volumes took 655 and 543 ms. Images and a snapshot were equal |
| Each of four rules removed: the guard, the registration's condition, the file's format, storing before activating | One test of `formats::negotiation` failed for each |

## Not covered

- etcd has no record of a stopped controller, or of a stopped gateway without attachments, so `finalize` cannot list them.
- If etcd is restored while every daemon that stored the new format is down, the cluster runs at the former format until one returns. Former daemons then exit.
