# A diverged replica older than the retained history was not quarantined

**Found by:** a model that read the documented limits. Another reproduced it on real processes.

**Symptom:** A replica that had diverged through a rollback or a restore returned after more than 4,096 generations. It was resynced or deleted.

**Cause:** Without a common generation, classification assumed that only a promotion can cause a divergence.

**Fix:** Such a replica is diverged unless evidence shows otherwise. The commit that ejects a member stores its fork in the record, if no later write can have been acknowledged there. A replica that matches its fork keeps its cheap resync.

**Test:** `replica_older_than_the_history_diverges_unless_the_record_has_its_fork`.

**Cost:** A replica that returns after 4,096 generations needs `volume resolve` if it was replaced meanwhile, or if a rebuild or the upgrade came in between.
