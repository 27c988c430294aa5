# Deleting a volume failed its nodes

- **Found by** a model that tested storage.
- **Symptom.** After the deletion of a fragmented volume on a `discard` mount, its three nodes were `disk_failed` for 29 s, while writes took at most 13 ms.
- **Cause.** The removal of the image counted as an operation that hangs.
- **Fix.** Removals do not count. The periodic probe finds a disk that hangs during one.
- **Test.** `capacity::slow_removal_is_no_sign_of_a_hung_disk`.
- **Cost.** None.
