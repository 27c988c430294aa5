# A deleted snapshot's space was not freed under light writes

**Found by** a model that tested backups.

**Symptom.** With one write each second, 128 MiB were still allocated a minute after the deletion.

**Cause.** Only a checkpoint applies a trim. Each write postponed the idle checkpoint, and the log was far from full.

**Fix.** A checkpoint starts at most 30 s after a trim.

**Tests.** `trim_frees_its_blocks_under_light_writes`.

**Cost.** Up to one more checkpoint every 30 s on a node with trims.
