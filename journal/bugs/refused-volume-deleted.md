# A volume that a rebuild refused was deleted under its guest

A model that reviewed the design found it. The placeholder record has no attachments or snapshots, and the checks trusted that. They now fail for an outdated record.

Test: `volume_that_a_rebuild_refused_is_not_assumed_unused`. Cost: deleting such a volume needs `--force`.
