# Half of the seeds that "lost all replicas" had lost nothing

**Found by** the test suite: 40 of its 4,000 seeds ended that way, and it allows fewer than 1%.

**Cause.** If etcd is restored before a volume's first generation, the rebuild refuses the volume and advises its deletion. The simulator counted that as a total loss.
It also ended every such run at once, without the checks of the other volume. The rate was 0.8 to 1%, so any change of timing could fail the test.

**Fix.** The modelled operator deletes a volume without any history, and the run continues: its replicas must be collected, and the other volume must converge.
Only a volume that has had a generation counts as lost, and only if no intact member has a history. The test's limit and seeds are unchanged.

**Test.** `promises_hold_and_volumes_converge`. Of 20,000 new seeds, 0.4% lose every replica.
