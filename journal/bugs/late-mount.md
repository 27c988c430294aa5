# A mount over a running node's directory truncated the images

**Found by** a model that tested storage.

**Symptom.** Three nodes started before their disks were mounted. The operator mounted the disks and restarted the nodes, as `volume status` advised. Each stop truncated the real images.

**Cause.** The node locked `data_dir` through a descriptor, but opened each file by its absolute path. The first checkpoint of a blank replica therefore truncated the file of that name on the mounted disk.

**Fix.** `PinnedDirectory` resolves the path once. The storage files, the reserve, the witness, the discarded writes and `cluster-format` are accessed through `/proc/self/fd` of the locked descriptor.
Unlike `openat`, that also works with `tempfile` and `read_dir`.

`cluster-format` was also written before recovery had checked the directory's identity, so a node could mark another cluster's directory as upgraded. It is now written afterwards, unless the directory is empty.

**Test.** `operations_do_not_reach_a_directory_that_replaces_the_locked_one`. The order of the marker was found by reading, and has no test.

**Cost.** None measured. A node already needed `/proc`.
