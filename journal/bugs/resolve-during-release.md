# A replica stayed quarantined after `volume resolve`

**Found by** the simulator, in seeds 90556714 and 90559837, and 90499611 of `--profile majority --snapshots`, at 9a7fa2a. No release has it.

**Symptom.** A quarantined replica's disk was replaced, and the operator resolved the volume while its owner released it. The detached volume kept reporting
that replica as quarantined, and stayed on two members.

**Cause.** The release stored the report from before the command. The controller acquires no volume for a replica that is reported as quarantined.

**Fix.** It acquires the volume if the record no longer lists that quarantine.

**Test.** `quarantine_that_only_the_report_shows_gets_an_owner`.

**Cost.** None.
