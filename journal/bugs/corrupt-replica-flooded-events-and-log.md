# One corrupt replica flooded the log and etcd

- **Found by** a tester (a model).
- **Symptom.** While a guest read a replica that had lost 512 MiB, 11 to 18 of another volume's 20 events were lost. Each corrupt GiB added 63 MiB to the log, and 53 MiB to etcd.
- **Cause.** The owner reported each block. All volumes of a process shared one queue of 2,048 events, which dropped the newest. Nothing bounded the log, and only a controller trimmed the events.
- **Fix.** An owner reports the first block of each node and minute, and then a count. The queue keeps 100 events of each subject, as etcd does, and the longest subject loses first. A process trims the events after it has stored 10,000.
  One layer of the logger admits 100 lines in 10 s for each statement and volume, and logs how many it has omitted. That covers refused clients and failed links too.
- **Test.** `event_count_does_not_grow_with_the_corrupt_blocks_of_one_replica`, `events_are_trimmed_without_a_controller_and_a_flood_displaces_no_other_volume`, and the tests of `event_queue` and `log_limit`.
- **Cost.** The log names only the first corrupt block of a minute. Each log line takes a lock and a lookup.
