# Single bugs

Each file records one bug: how it was found, its symptom and cause, the fix and its test. A record describes the code of its time.
The [known issues](../../docs/known-issues.md) list the bugs that are open today, and the [journal's index](../README.md) has the design decisions.

## Access and credentials

- [A controller did not enforce revocations](revocations-not-enforced.md)
- [A daemon without etcd missed revocations](daemon-without-etcd-missed-revocations.md)
- [A delayed `credentials revoke` removed a later revocation from `revoked.crl`](concurrent-revocations-reverted-file.md)
- [A long revocation list refused every further revocation](revocation-list-limit.md)
- [A loopback listener gave every local user every volume](loopback-listener-unauthenticated.md)
- [A loss of etcd undid every revocation](revocations-lost-with-etcd.md)
- [A restore of etcd brought back revoked permits and a detached socket](restore-reverted-revocations.md)
- [A revoked operator finished a backup import](revoked-operator-finished-import.md)
- [A rotation locked out a disconnected TLS guest](rotation-locks-out-disconnected-guest.md)
- [A rotation revoked the certificates of running etcd members](rotation-revoked-running-etcd.md)
- [`cluster status` called a revoked etcd member silent](revoked-etcd-member-reported-silent.md)
- [Daemons accepted a revoked etcd member](revoked-etcd-member-accepted.md)
- [Daemons overwrote each other's revocation list after a forced rotation](forced-rotation-overwrote-revocations.md)
- [The command accepted a revoked controller](revoked-server-accepted.md)
- [The documented rotation stopped a running TLS guest](rotation-stopped-tls-guest.md)
- [TLS 1.2 resumption admitted an expired client](tls-resumption-skipped-expiry.md)
- [`volume share --revoke` left two guests writing](revoked-sharing-left-two-writers.md)

## Attachments and clients

- [`--lost-gateway` and `--lost-node` accepted an unknown name](lost-gateway-accepts-unknown-name.md)
- [`--revoke` fences the resumed source if the dead destination has an entry](revoke-keeps-dead-destination.md)
- [`--revoke` keeps a half-open TCP writer whose first write was lost](half-open-writer-without-writes-is-kept.md)
- [A cancelled migration fenced the name of the guest that kept running](cancelled-migration-fenced-guest-name.md)
- [A client that changed its gateway after `NBD_CMD_DISC` was suspended](gateway-change-suspended-clean-client.md)
- [A client that never received an export fenced the suspended guest](unserved-client-fences-guest.md)
- [A daemonized QEMU named `kvm` counted as a forwarder](daemonized-kvm-counted-as-forwarder.md)
- [A destination that reached no node starved the source's guest](isolated-destination-starved-source.md)
- [A detach succeeded while an isolated read-only owner served](seal-confirmed-detach.md)
- [A detached volume stayed degraded for minutes after a link fault](detached-volume-waited-after-link-fault.md)
- [A displaced client in a backup survived the rebuild](backup-attachment-survived-rebuild.md)
- [A displaced client resumed after a takeover](takeover-lost-reservation.md)
- [A displaced guest overwrote its successor after a loss of etcd](fence-lost-with-etcd.md)
- [A failed attach prolonged a guest's outage](failed-attach-prolonged-outage.md)
- [A failed detach left the client of an isolated gateway served](failed-detach-leaves-client-served.md)
- [A forwarder overwrote a second guest on an attachment's socket](forwarder-overwrote-second-writer.md)
- [A full `state_dir` refused the writer that `share --revoke` had kept](full-state-directory-refused-kept-writer.md)
- [A gateway that returned after `--lost-gateway` fenced a restarted guest's name](returning-lost-gateway-fences-name.md)
- [A gateway that started beside a restored etcd erased its saved fences](restored-etcd-erased-saved-fences.md)
- [A gateway with incomplete state admitted a fenced writer from an etcd backup](incomplete-state-confirms-backup-writer.md)
- [A guest behind `socat` wrote after its detach](forked-worker-was-new-client.md)
- [A guest behind a forking forwarder overwrites its successor](forking-forwarder-not-fenced.md)
- [A guest behind a forwarder to the Unix socket overwrites its successor](forwarder-loses-first-write.md)
- [A hung `state_dir` could occupy every blocking thread](hung-state-directory-exhausted-threads.md)
- [A large virtio-mem region hung a guest's disk](sparse-region-hung-disk.md)
- [A loss of etcd let an interrupted reader reach a later volume](interrupted-reader-lost-with-etcd.md)
- [A loss of etcd reverted a detach that reached no replica](offline-detach-reverted.md)
- [A migrated guest kept the former size of a disk that it had not used](migration-lost-resize-of-unused-disk.md)
- [A migration lost a growth of the disk](migration-lost-growth.md)
- [A migration that outlasted its source gateway gave the guest stale memory](lost-dirty-page-log.md)
- [A named reader whose reconnect is refused reads a later volume](refused-reader-reaches-later-volume.md)
- [A named TCP reader stayed suspended after a gateway's restart](named-reader-stayed-suspended.md)
- [A named TCP writer was fenced by its own former entry](returning-writer-fenced-itself.md)
- [A new address evaded a fence](new-address-evaded-fence.md)
- [A pause waited for the I/O timeout once for each queue](pause-waited-for-each-queue.md)
- [A paused copy on its source's gateway replayed old writes](paused-copy-on-same-gateway-replayed-writes.md)
- [A process that moved to a third gateway kept reading beside its own fence](moving-process-fenced-itself.md)
- [A process with only read-only exports preempted a suspended one](reader-preempts-suspended-process.md)
- [A read-only owner's handover kept its connections](release-kept-uncertain-connections.md)
- [A reader caused the only writer to be fenced](reader-fenced-writer.md)
- [A reader ended the attachment of an earlier release's anonymous writer](reader-ended-anonymous-writer.md)
- [A reader kept a finished migration going](reader-outlasted-migration.md)
- [A reader of a crashed gateway made every `volume migration` fail](dead-reader-blocked-migration.md)
- [A reader of a third gateway made `migration --revoke` keep the source](reader-hid-departed-destination.md)
- [A reader that reconnected first fenced the suspended writer](returning-reader-fenced-writer.md)
- [A rebuild fenced the guests of a node that failed together with etcd](rebuild-fenced-running-guests.md)
- [A rebuild fenced the last owner's clients if the restored record had reached its epoch](missed-owner-fenced-after-takeover.md)
- [A rebuild ignored the fences of a deleted volume](rebuild-dropped-inherited-fence.md)
- [A rebuild reverted the detach of a stopped gateway's guest](rebuild-reverted-idle-detach.md)
- [A rebuild that refused a restored record stopped its running guest](refused-rebuild-stops-guest.md)
- [A reinstalled gateway took a restored etcd's clients for complete](restored-etcd-completed-blank-state.md)
- [A reload failed a block status, or failed for a streamed read](reload-failed-on-begun-nbd-reply.md)
- [A reload failed beside a stalled NBD request, and then blocked that client](reload-failed-beside-stalled-request.md)
- [A reload failed the writes of a shared volume with guests on two gateways](reload-failed-writes-of-migrating-shared-volume.md)
- [A reload near `max_connections` closed connections](reload-closed-admitted-connections.md)
- [A repeated write replaced a later write of a migration's other gateway](repeated-write-in-a-migration.md)
- [A reset anonymous TCP reader reached a later volume](anonymous-reader-reached-later-volume.md)
- [A reset TCP reader reached a later volume, or fenced the guest](reset-reader-lost-its-entry.md)
- [A restart of a gateway's host during a loss of etcd lost its fences and snapshot bindings](fence-lost-with-host-restart.md)
- [A restore fenced a guest that had reconnected since the backup, if its gateway restarted](restore-fences-reconnected-guest.md)
- [A restore of etcd fenced clients that had sent `NBD_CMD_DISC`](restore-fenced-disconnected-client.md)
- [A restored import mark ended a guest's attachment without a fence](import-mark-erased-attachment.md)
- [A restored registration stalled guests](restored-registration-stalled-guest.md)
- [A resumed evacuation ended attachments that followed its first attempt](resumed-evacuation-ended-later-attachments.md)
- [A resumed guest repeated a write that another client had replaced](resumed-guest-repeated-replaced-write.md)
- [A running process that closed without `NBD_CMD_DISC` got no fence](unix-hangup-left-no-fence.md)
- [A second `NBD_OPT_GO` aborted the gateway](second-go-aborted-gateway.md)
- [A second connection's `NBD_CMD_DISC` ended an interrupted guest's attachment](sibling-disconnect-ended-attachment.md)
- [A second reader's `NBD_CMD_DISC` let an interrupted one read a later volume](sibling-reader-erased-interruption.md)
- [A short delay of etcd failed attachments and backups](attachment-unknown-outcome.md)
- [A snapshot through a reader's gateway failed the only guest's write](snapshot-through-reader-failed-write.md)
- [A snapshot's detach during a reload blocked every later reload](detach-during-reload-blocked-reloads.md)
- [A snapshot's reader got EIO when its gateway alone had lost etcd](generation-stops-snapshot-reader.md)
- [A socket that was lent to QEMU blocked its shard](lent-socket-blocked-shard.md)
- [A source that failed over to the destination's gateway lost its entry](failover-erased-source-entry.md)
- [A TCP reader that timed out reached a later volume](timed-out-reader-not-fenced.md)
- [A TCP reset left no fence](tcp-reset-left-no-fence.md)
- [A test read through a process that a rebuild may fence](test-read-through-fenced-process.md)
- [A throttled reader starved the guest](limit-starved-guest.md)
- [A tool that only read locked out the writer of a plain name](reader-locked-out-disconnected-writer.md)
- [A Unix guest that `state_dir` lacked overwrote its successor](unsaved-unix-guest-lost-fence.md)
- [A write that followed a successful detach took effect](write-after-detach-adopted.md)
- [A writer that an unavailable volume refused made a suspended process read-only](refused-writer-preempted-process.md)
- [A wrong `has_later_writer` makes `--revoke` fence the last writer, or fail](wrong-later-writer-flag.md)
- [After `--revoke`, the exit of a read job unfenced the source](revoke-kept-revertible-fence.md)
- [After `migration --revoke`, a suspended source overwrote the destination](revoke-left-suspended-source.md)
- [After a loss of etcd, a damaged file of clients counted as restored](damaged-client-file-counted-as-restored.md)
- [After a loss of etcd, a fenced TCP client was admitted while its gateway was down](fence-of-absent-gateway-unknown.md)
- [After a loss of etcd, a fenced Unix process counted as a new client](unix-fence-of-absent-gateway-unknown.md)
- [After a loss of etcd, a gateway that missed the controller's ownership fenced its guest](controller-epoch-fences-restored-guest.md)
- [An abandoned migration's destination replayed old writes](paused-destination-replayed-writes.md)
- [An erased list ended a later attachment in a rebuild](erased-list-ends-attachment.md)
- [An erased owner brought a detached reader back](erased-owner-revives-reader.md)
- [An evacuated snapshot's reader was served by former members](former-members-serve-evacuated-reader.md)
- [An interrupted import or export over TCP left a client](interrupted-transfer-left-client.md)
- [An interrupted rebuild failed running guests](interrupted-rebuild-failed-guests.md)
- [An unused reservation is lost with etcd](reservation-lost-with-etcd.md)
- [`attach --id` kept the options of the ended attachment](reused-id-kept-old-socket.md)
- [`detach` and `delete` trusted the empty client list of a rebuilt or refused volume](commands-trusted-rebuilt-clients.md)
- [Each new client of a plain name had full burst credits](reconnection-refills-burst-credits.md)
- [Each rebuild ended the attachments of a volume with a quarantined replica](kept-generation-ends-attachments.md)
- [Each reload buffered more replies of a paused client](reload-buffered-replies-without-bound.md)
- [Every pause failed a guest's waiting writes, long after a migration](pause-failed-unanswered-writes.md)
- [Faults of `state_dir` lost a fence, fenced a guest or stalled it](state-directory-faults.md)
- [Finished TCP read jobs filled the attachment table](suspended-readers-filled-table.md)
- [fio could not write through an attachment's socket](probing-process-stayed-writer.md)
- [Guests failed to start after a power cut if one node was late](guest-start-failed-in-outage.md)
- [Just after a rebuild, a new client displaced a connected guest](rebuild-admits-second-writer.md)
- [`migration --revoke` did not know which client wrote last](revoke-ignores-last-writer.md)
- [`migration --revoke` fenced the resumed source of a failed migration](revoke-fenced-resumed-source.md)
- [`migration --revoke` fenced the running guest in favor of a crashed owner](revoke-kept-crashed-owner.md)
- [`migration --revoke` keeps a dead TCP source, and fences the idle destination](revoke-keeps-dead-source.md)
- [One reset fenced a guest during a migration or on a shared volume](reset-beside-permitted-writer.md)
- [Processes of another PID namespace all wrote](pid-namespace-writers.md)
- [`qemu-img info` fenced a suspended writer](tool-fenced-suspended-writer.md)
- [Readers that came and went raised the writer's p99](readers-pause-the-writer.md)
- [Some fences could not be seen or removed](fences-hidden-or-permanent.md)
- [Status omitted attachments](attachments-not-shown.md)
- [The controller acquired a volume without a pause, and never added its third replica](resync-origin-reset-backoff.md)
- [The detach of a stopped gateway's reader gave the guest EIO](reader-detach-stopped-writer.md)
- [The detach of a stopped gateway's reader stops a writer whose gateway cannot reach etcd](reader-detach-stops-writer.md)
- [The gateway of a takeover admitted the displaced TCP guest](takeover-admitted-displaced-tcp-guest.md)
- [The other gateway's writes failed a migrating guest's](idle-gateway-failed-migrating-guest.md)
- [The rate for bulk writers queued the bursts of ordinary guests](bulk-rate-queued-bursts.md)
- [The record of a refused volume made a gateway drop its clients](refused-record-replaced-clients.md)
- [Two anonymous TCP clients both wrote](anonymous-tcp-writers.md)
- [Under a migration permit, a TCP guest's old write replaced a newer one](permit-delivered-old-write.md)
- [Under a migration permit, the only guest got EIO while etcd was down](permit-write-needed-etcd.md)
- [Under a permit, a read job during a TCP reset fences the guest permanently](read-job-fences-guest-under-permit.md)
- [Under I/O limits, a write that its client had given up replaced a later one](limits-reordered-received-writes.md)
- [`volume attach` after a rebuild ended a connected guest's attachment](attach-preceded-restoration.md)
- [`volume export` fenced a suspended writer](export-fenced-suspended-writer.md)
- [`volume flatten` gave a migrating guest EIO](flatten-failed-migrating-guest.md)
- [`volume unfence` skipped a socket's writers](unfence-skipped-socket-writers.md)
- [While etcd was full, one reset locked out a guest](full-etcd-locked-out-guest.md)
- [With `hidepid`, a guest lost its socket in a gateway's restart](hidden-writer-lost-its-socket.md)
- [With `tcp_multi_conn`, a lost connection delivers an old write](multi-conn-old-write.md)
- [Without Linux AIO, a front end could block its shard](front-end-blocked-shard-without-aio.md)

## Controller, maintenance and placement

- [`--skip-existing` accepted a volume that was then deleted](skip-existing-accepted-unfinished-volume.md)
- [A `Content-Type` disabled the idempotency key, and its absence aborted the controller](content-type-disabled-key.md)
- [A `NO_HOLE` zero write stopped all writes for 600 ms on a paused node](preallocation-waited-for-paused-node.md)
- [A change of the list closed a read-only volume's other connections](list-change-closed-connections.md)
- [A controller that reached no node fenced a working gateway](controller-fenced-gateway-that-nodes-heard.md)
- [A controller without etcd kept its volumes](isolated-controller-kept-volume.md)
- [A crash lost or repeated the event of a keyed request](keyed-request-loses-event.md)
- [A creation failed for a minute after a deletion](creation-after-deletion.md)
- [A creation placed replicas on a drained node](drain-overlapped-creation.md)
- [A creation returned an id that it had not stored](creation-returned-stale-id.md)
- [A delayed creation passed the overcommit limit](delayed-allocation.md)
- [A delayed move assigned a drained node](drain-overlapped-move.md)
- [A detached volume's unreachable replica was never replaced](unreachable-replica-never-replaced.md)
- [A drain failed with a false reason, or waited without one](drain-gave-wrong-reason.md)
- [A drain waited without a reason](drain-waited-silently.md)
- [A flapping replica was never replaced](flapping-replica-never-replaced.md)
- [A former owner gave a new connection the old size](resize-unconfirmed-by-former-owner.md)
- [A healthy volume refused a reader as unavailable](fenced-takeover-refused-client.md)
- [A key without a prefix ran again after an unnoticed restore of etcd](unprefixed-key-ran-again.md)
- [A new connection had the old size after `volume resize`](resize-unconfirmed.md)
- [A node in maintenance got no replica that writes needed](maintenance-blocked-urgent-replica.md)
- [A node that was named like its rack hid that rack](node-name-hid-rack.md)
- [A node with the name of another rack was never safe to stop](node-named-like-other-rack.md)
- [A power loss could break a new local cluster](local-credentials-not-synced.md)
- [A rack was called safe to stop although a substitute was full](maintenance-counted-full-node.md)
- [A rack's drain called a new node's drain cancelled](rack-drain-misreported-new-node.md)
- [A rack's maintenance missed a node that joined it](rack-maintenance-missed-node.md)
- [A read-only volume's waiting writes blocked a guest's reads](waiting-writes-blocked-reads.md)
- [A rebuild marked a snapshot as damaged that followed the deletion of all others](creation-in-empty-directory.md)
- [A resync without a link kept a volume read-only](stalled-resync-blocked-urgent-replacement.md)
- [A retiring replica was dropped without a check of racks](retiring-replica-ignored-racks.md)
- [A sparse copy of an image lost its preallocation unnoticed](sparse-image-lost-preallocation.md)
- [A stop was approved beside a member that lacked writes](stop-approved-beside-lagging-member.md)
- [A stop was approved while the disk of an etcd follower hung](maintenance-ignored-hung-etcd-disk.md)
- [A test of repeated bulk deletions crashed the controller too early](bulk-deletion-test-crashed-before-key.md)
- [A viewer's long request target aborted the controller](long-target-aborted-controller.md)
- [A write of zeros removed a preallocation](zeros-dropped-preallocation.md)
- [An owner kept a final position that no member had](final-position-outlasted-its-member.md)
- [Concurrent `volume limits` commands reverted each other](concurrent-limits-reverted.md)
- [Maintenance approved stops that gave guests EIO](unsafe-stop-approved.md)
- [Maintenance ignored a one-way fault between etcd's followers](maintenance-ignored-one-way-peer-link.md)
- [Most of 130 simultaneous commands on one volume failed](simultaneous-commands-on-one-volume-failed.md)
- [One silent node made a resize fail](resize-waited-for-silent-node.md)
- [Periodic scrubs stopped](periodic-scrubs-stopped.md)
- [Replicas went to nodes that could not be reached](replicas-went-to-unreachable-nodes.md)
- [Resizes and creations passed the overcommit limit](overcommit-limit-skipped.md)
- [`serve --check` accepted addresses that cannot work](check-accepts-unusable-addresses.md)
- [The stop of etcd's leader was approved while its followers had no link](maintenance-ignored-etcd-peer-link.md)
- [Two approved stops ended etcd's quorum](overlapping-maintenance-ended-etcd.md)
- [`volume quorum all` succeeded before it applied](quorum-change-unconfirmed.md)

## Disks and storage

- [A blank disk answered for a resync target](unrecorded-target-disk.md)
- [A deleted snapshot's space was not freed under light writes](trims-under-light-writes.md)
- [A failed disk with a full log reported its blocks as unreadable](failed-disk-with-full-log.md)
- [A full `state_dir` let a rollback serve old data](full-state-directory-served-old-data.md)
- [A full node refuses an overwrite that has zeros over a hole](zeros-over-hole-refused.md)
- [A full node that has lost its log does not start](full-damaged-node.md)
- [A growth by terabytes stopped a node's checkpoints](growth-stalled-checkpoints.md)
- [A late mount hides the only current replicas](late-mount-hides-only-members.md)
- [A mount over a running node's directory truncated the images](late-mount.md)
- [A node freed deleted images before it started](start-waited-for-removals.md)
- [A partial write failed on a block that a member could read](partial-write-after-read-error.md)
- [A resync from full members dropped the last copy of a write](resync-from-full-sources.md)
- [A scrub read the page cache](scrub-read-page-cache.md)
- [A sparse copy of the log failed the disk](sparse-log-failed-disk.md)
- [A start on an empty directory cost the real disk its current blocks](late-mount-dropped-departure.md)
- [A trimmed block still depended on damaged digests](trim-of-zero-region-kept-damage.md)
- [A write failed with ENOSPC after the disk had space again](refusal-outlasted-full-disk.md)
- [An idle node with a failed disk stayed up](idle-failed-disk.md)
- [An unlogged install made a corrupt page of checksums permanent](install-destroyed-rebuildable-page.md)
- [An unmounted disk ended its replica's quarantine](unmounted-disk-ended-quarantine.md)
- [Bulk readers starved every small write on their nodes](bulk-readers-starve-writes.md)
- [Deleting a volume failed its nodes](slow-removal-failed-nodes.md)
- [Each write cost CPU time for every idle replica](idle-replicas-slowed-writes.md)
- [EIO while every disk stalled](stall-of-every-disk.md)
- [Full nodes blocked every move](full-nodes-blocked-witness-round.md)
- [In an outage, each checkpoint rewrote every bitmap](checkpoints-rewrote-bitmaps.md)
- [Many replicas exhausted a node's descriptors](descriptor-limit.md)
- [One bad sector made a whole read corrupt](bad-sector-failed-whole-read.md)
- [One read error during a node's start discarded its log](read-error-during-recovery.md)
- [Overloaded disks failed requests, also of a quiet guest](overloaded-disks-failed-requests.md)
- [Read errors during a forced merge destroyed intact checksums](forced-merge-after-read-error.md)
- [Read errors of failed disks destroyed a map page](read-errors-of-failed-disks.md)
- [Requests waited for another volume's punches](requests-waited-for-punches.md)
- [Slow commits paused a checkpoint without end](slow-commits-starved-checkpoints.md)
- [Small trims on a large volume stalled its nodes](trims-cost-the-volumes-size.md)
- [The return of a temporary disk made the record forget the real one](temporary-disk-hid-replaced-one.md)
- [Without direct I/O, a commit could take another's write-back error](commit-took-write-back-error.md)

## Faults of etcd

- [A group snapshot failed on a slow etcd, or left its snapshots](group-failed-on-slow-etcd.md)
- [A guest's start needed etcd if its volume had another guest](guest-start-needed-etcd-beside-another-guest.md)
- [A hung disk on etcd's leader deregistered running daemons](etcd-hung-leader-expired-leases.md)
- [A hung disk on one etcd member stopped commands and repair](etcd-hung-member-stalled-watches.md)
- [A node repeated up to three calls while etcd had no quorum](node-repeated-three-calls-to-a-failed-etcd.md)
- [A silent name server prevented every connection](slow-name-server-prevented-connections.md)
- [An election counted as a restart of etcd unless a controller ran throughout](controller-forgot-the-processes-of-etcd.md)
- [Block status failed during an outage of etcd](block-status-waited-for-etcd.md)
- [Each process polled an etcd member without a leader twice a second](leaderless-member-polled-by-reconnection.md)
- [Maintenance did not know where the etcd members run](maintenance-misjudges-etcd-members.md)
- [`qemu-img info` stopped a shared volume's guest while etcd was full](tool-stopped-guest-on-full-etcd.md)
- [Quick restarts of single etcd members counted as a restart of all](quick-member-restarts-counted-as-etcd-restart.md)
- [Snapshots, or the absence of a controller, filled etcd](etcd-filled-within-the-documented-limits.md)
- [Under `majority`, a member without flushed writes stayed `in_sync` while etcd was full](majority-in-sync-while-etcd-is-full.md)

## Imports and exports

- [A delayed import deleted or overwrote a later volume](import-reaches-later-volume.md)
- [A full import with `If-Match` failed, but left a volume](if-match-import-left-volume.md)
- [A growth during the undo of an import exposed the cancelled data](growth-exposed-undone-import.md)
- [A rebuild listed a snapshot as ready that a later owner could drop](rebuild-listed-unacknowledged-import.md)
- [An export did not resume after a hung controller](export-did-not-resume-after-hang.md)
- [An export failed if its controller restarted during the scan](export-fails-during-scan.md)
- [An export over TCP never ended after a link outage](export-hung-after-link-outage.md)
- [An export succeeded with an image that the volume never held](export-mixes-writes.md)
- [An import succeeded although its input was truncated meanwhile](import-of-truncated-input.md)
- [An interrupted import left a healthy volume](interrupted-import-is-healthy.md)
- [An interrupted import of a full backup left its volume](interrupted-import-leaves-volume.md)
- [An unfinished import was counted as healthy](import-counted-healthy.md)
- [`replica export` did not warn of an unfinished import](replica-export-of-unfinished-import.md)
- [The repetition of a killed export named no remedy](killed-export-blocked-repetition.md)

## Loss and restore of etcd

- [`--lost-node` hid the rollback of another member](lost-node-hid-rollback.md)
- [`--lost-node` reverted a volume under its guest](lost-node-reverted-open-connection.md)
- [`--lost-node` still reverted a volume under its guest](lost-node-trusted-equal-heads.md)
- [A blank replica kept a record from being confirmed](blank-replica-blocked-confirmation.md)
- [A deletion of a snapshot could succeed on an unconfirmed list](deletion-after-rebuild.md)
- [A drain ignored a volume without a record](drain-ignored-unrecorded-volume.md)
- [A former owner confirmed a record that lacked a promotion and its writes](former-owner-reverted-unwitnessed-promotion.md)
- [A gateway treated a volume that had just been rebuilt as deleted](rebuilt-volume-counted-as-deleted.md)
- [A loss of etcd reverted a successful resize](resize-lost-with-etcd.md)
- [A member's pause just after a restart of etcd stops a degraded volume](pause-after-gap-stops-volume.md)
- [A network outage of etcd counted as a restart](network-outage-counted-as-gap.md)
- [A quarantine does not reject a promotion](rebuild-and-quarantine.md)
- [A quarantine existed only in etcd](quarantine-only-in-etcd.md)
- [A rebuild advised the deletion of a live volume](rebuild-advised-deleting-successor.md)
- [A rebuild completed a killed import](rebuild-completed-killed-import.md)
- [A rebuild did not wait for nodes that the lost etcd had known](rebuild-forgot-absent-nodes.md)
- [A rebuild duplicated a new volume, or revived a deleted one](rebuild-duplicated-new-volume.md)
- [A rebuild ended the quarantine of a disk that was not mounted](rebuild-ends-unmounted-quarantine.md)
- [A rebuild failed on a slow answer of etcd](rebuild-failed-on-unknown-write.md)
- [A rebuild forgot the certificates of attachments](rebuild-forgets-certificates.md)
- [A rebuild gave a volume's name to its deleted predecessor](rebuild-renamed-live-volume.md)
- [A rebuild gave up a saved floor](rebuild-dropped-saved-floor.md)
- [A rebuild lost blocks whose last copies were on an unmounted disk](rebuild-drops-departure.md)
- [A rebuild renamed a volume under its guest](rebuild-renamed-volume-under-guest.md)
- [A rebuild reverted `--revoke` and a takeover](rebuild-reverted-revoke.md)
- [A rebuild reverted a promotion that only one absent node knew](rebuild-ignored-one-absent-node.md)
- [A rebuild reverted a promotion](rebuild-reverted-promotion.md)
- [A rebuild reverted confirmed renames](rebuild-reverted-renames.md)
- [A rebuild selects no history](rebuild-selects-no-history.md)
- [A rebuild served the parent of a lost generation](rebuild-served-parent.md)
- [A rebuild took a node's disk id from the restored etcd](rebuild-trusted-restored-disk-id.md)
- [A rebuild trusted a restored removal](rebuild-trusted-restored-removal.md)
- [A rebuild verified 15 TiB of holes](rebuild-verified-15-tib.md)
- [A rebuild waits for retired nodes, and `--lost-node` ends attachments](rebuild-waits-for-retired-nodes.md)
- [A rebuild without some nodes treated their volume as deleted](partial-rebuild-treated-volume-as-deleted.md)
- [A rebuilt record lacked the racks of its nodes](rebuild-dropped-the-racks.md)
- [A record that names an ended owner](ended-owners.md)
- [A refusal located a history on nodes that lack it](rebuild-named-nodes-without-history.md)
- [A refused volume blocked the whole cluster](refused-volume-blocked-cluster.md)
- [A refused volume's member was called safe to stop](stop-approved-beside-refused-volume.md)
- [A resize of a refused volume made every node reject it](refused-volume-grew-into-area.md)
- [A restore of etcd during a generation change stopped the volume](stall-after-restore.md)
- [A restore of etcd made an overwritten block unreadable](restored-conflict.md)
- [A restore of two of three etcd members was no gap](partial-restore-unnoticed.md)
- [A restore reverted the write quorum](restore-reverted-write-quorum.md)
- [A restored record reported a stale replica as `in_sync`](restored-status-in-sync.md)
- [A restored record was confirmed without a node that its members' prepared entry named](unassigned-successor-taken-for-removed.md)
- [A restored tombstone deleted a revived volume](restored-tombstone-deleted-volume.md)
- [A saved floor did not show a restore of etcd](restore-hid-saved-floor.md)
- [A second loss of etcd renamed a volume](second-rebuild-renamed-volume.md)
- [A sole member waited after a restart of etcd, although all nodes answered](sole-member-waited-beside-a-blank-replica.md)
- [A takeover after a rebuild dropped a write that an intact replica held](rebuild-dropped-write-of-lost-successor.md)
- [A test assumed that no commit is unsettled at a restore of etcd](restore-during-ejection.md)
- [A volume still waited after `cluster recover`](waiver-did-not-cover-a-confirmed-position.md)
- [A volume that a rebuild refused was deleted under its guest](refused-volume-deleted.md)
- [A volume that a saved floor refuses was `healthy` during each takeover](refused-volume-healthy-during-takeover.md)
- [A volume that refused I/O after a restore got a spare node](spare-assigned-after-restore.md)
- [A wrong clock blocked later rebuilds](clock-blocked-rebuild.md)
- [After a loss of etcd, one member served the old copy of a known conflict](rebuild-forgot-conflicts.md)
- [An ejected member served old data after two restores of etcd](old-data-after-two-restores.md)
- [An election after a restart of etcd's followers counted as a gap](election-taken-for-gap.md)
- [An owner that a restore had erased replaced an entry during its commit](erased-owner-replaced-entry.md)
- [`cluster recover` refused a volume that could proceed](recovery-refused-beside-a-running-node.md)
- [Commands trusted a record that a rebuild had refused or not confirmed](commands-trusted-refused-record.md)
- [Following a rebuild's review erased another, live volume](rebuild-review-advised-deleting-live-volume.md)
- [No option selected the later of two promotions](rebuild-could-not-select-promotion.md)
- [Nodes polled a full etcd in a busy loop after its restart](full-etcd-repeated-gap.md)
- [Old data after two restores of etcd](two-restores-served-old-data.md)
- [Old data was served while the only node that knew of a restore was down](restore-hidden-by-absent-node.md)
- [One failed node stops a volume after a gap during a generation change](gap-during-generation-change.md)
- [One surviving etcd member hid a restore](one-etcd-member-hid-restore.md)
- [Status did not name a hung node that volumes waited for](hung-node-not-named-after-gap.md)
- [The preview of a promotion omitted a missed conflict mark](promotion-hid-missed-conflict.md)
- [The rebuild advised a deletion that was refused](rebuild-advised-refused-deletion.md)
- [The runbook's restore split etcd into three clusters](restore-split-etcd.md)
- [Two cluster tests depended on the controller's own takeover near a rebuild](rebuild-races-in-cluster-tests.md)
- [Two stale replicas were served after a restore of etcd](stale-pair-after-restore.md)
- [`volume quorum` succeeded on a refused record](quorum-of-refused-volume.md)

## Replication, proofs and I/O

- [A block reverted between two reads](read-only-read-reverted.md)
- [A clean stop did not copy the last floors to `state_dir`](clean-stop-dropped-floor.md)
- [A client's reconnection ended the reads of a `majority` volume](release-with-unanswered-write-was-no-proof.md)
- [A crashed client's write still replaced a block that had been read](late-write-outlasted-the-final-position.md)
- [A dead client's write took effect after its successor had read the block](late-write-after-a-read.md)
- [A diverged replica older than the retained history was not quarantined](old-divergence-not-quarantined.md)
- [A failed promotion caused a needless quarantine](failed-promotion-quarantine.md)
- [A floor that a rebuild had given up returned after a second loss of etcd](given-up-floor-returned.md)
- [A full member served reads without storing the final position](full-member-served-without-an-entry.md)
- [A gateway that could not read its saved floors reported that it had none](unread-floor-counted-as-final.md)
- [A gateway without its `state_dir` reported that it had no floor](missing-floor-file-counted-as-final.md)
- [A gateway's crash tore paced and unaligned writes](paced-and-unaligned-writes-torn.md)
- [A generation omitted a member that awaited verification](generation-omitted-unverified-member.md)
- [A held read returned data from before a late member's write](held-read-preceded-late-write.md)
- [A history that was given up was not quarantined](given-up-history-not-quarantined.md)
- [A majority generation was committed after `volume quorum NAME all`](revoked-majority-proposal-was-committed.md)
- [A member without an inherited write was reported in sync](member-without-inherited-write-in-sync.md)
- [A promoted replica was damaged again after a crash](promoted-replica-was-damaged-again.md)
- [A read failed although a lagging or joining member had the block](read-skipped-joining-member.md)
- [A read passed the waiting write of a connection that had ended](read-passed-write-of-ended-connection.md)
- [A read-only owner waited for ever for a replaced entry](replaced-entry-suspended-reads.md)
- [A reload on overloaded disks failed the guests' writes](takeover-under-overload-fails-writes.md)
- [A replica stayed quarantined after `volume resolve`](resolve-during-release.md)
- [A replica that was only behind was quarantined after 4,096 generations](old-replica-falsely-quarantined.md)
- [A restart of etcd voided the final position](etcd-restart-voided-final-position.md)
- [A saved floor protected only its own gateway](saved-floor-unknown-to-other-gateways.md)
- [A sole member did not serve a block that the former gateway had reported as acknowledged](read-ignored-the-former-gateways-answer.md)
- [A takeover repeated a paced write over a later acknowledged one](paced-write-applied-twice.md)
- [A takeover without one node caused the quarantine of another](answering-replica-lost-its-fork.md)
- [A torn proposal erased the final position from a rebuild](torn-proposal-erased-final-position.md)
- [A volume waited for a node that was already down](release-with-an-unanswered-write-awaited-every-node.md)
- [A working volume under `majority` was reported as unavailable](majority-migration-unavailable.md)
- [An acknowledged block was unreadable although two replicas had it](acknowledged-block-unreadable-on-two-replicas.md)
- [An ejected replica on a slow disk stopped the writes by rejoining](slow-replica-rejoins-behind-its-backlog.md)
- [An idle `majority` volume keeps a hung member](idle-majority-keeps-silent-member.md)
- [An idle `majority` volume kept a hung member](idle-majority-kept-a-hung-member.md)
- [An obsolete durable floor replaces a valid one](obsolete-durable-floor.md)
- [An unfinished copy beside a promotion of a lower epoch](copies-and-promotions.md)
- [Another owner's writes masked a saved floor](masked-saved-floor.md)
- [Block status kept waiting for a silent member](block-status-kept-a-silent-member.md)
- [Block status omitted a failed dirty bitmap](block-status-dropped-error.md)
- [`gateway remove` also gave up a gateway's later writes](gateway-removal-outlived-return.md)
- [Half of the seeds that "lost all replicas" had lost nothing](seeds-without-a-generation.md)
- [Keeping a quarantined history quarantined every replica](kept-history-was-quarantined.md)
- [`majority` stayed active in two racks](majority-in-two-racks.md)
- [Noisy machines kept a sixth of the volumes degraded](noisy-fleet-stayed-degraded.md)
- [Old data was served while the gateway with the saved floor was down](proof-ignored-absent-gateway.md)
- [Rolled-back members were served while an intact replica was absent](rolled-back-members-served.md)
- [Takeovers on a slow link repeated their load without progress](takeover-repeated-slow-load.md)
- [The only replica with a flushed write was resynced after `cluster recover`](waived-node-lost-its-only-copy.md)
- [The promotion of a damaged replica erased the intact ones](damaged-promotion-erased-replicas.md)
- [Two paths counted two replicas of one rack as two](two-replicas-of-one-rack-counted-twice.md)
- [Two replicas of one rack acknowledged writes alone](writes-acknowledged-in-one-rack.md)
- [Unaligned trims exceeded the memory limit](unaligned-requests-undercharged.md)
- [Under overload, a read waited long for a silent node](overload-delays-reads-from-silent-node.md)
- [With one node down and another 800 ms slow, every write failed](slow-required-replica.md)

## Resync, scrub and lost blocks

- [A finished resync leaked permits of the scheduler](resync-leaked-permits.md)
- [A finished resync was copied again](repeated-copy-after-resync.md)
- [A long trim stalled the end of a resync](long-trim-during-resync.md)
- [A member that lagged under a majority lost its current blocks](majority-departure.md)
- [A migration source that moves to the destination's gateway writes after `--revoke`](moved-source-survives-revoke.md)
- [A paced scrub of a small volume with snapshots took 45 s](scrub-charged-for-holes.md)
- [A partial copy of a read-only volume was deleted without a scrub](partial-copy-deleted-without-scrub.md)
- [A preallocating zero write waited for a slow resync target](zero-write-waits-for-resync-target.md)
- [A read-only volume waited for the resync of a hung node](stalled-resync-blocked-later-member.md)
- [A resync chose between valid copies that disagree](resync-of-conflicts.md)
- [A resync invalidated the last copies on a damaged replica](damaged-source-lost-checksums.md)
- [A resync pulled every trimmed hole](resync-pulled-trims-of-holes.md)
- [A resync raised the p99 of bursty guests past 10 ms](resync-raised-the-p99-of-bursts.md)
- [A resync target missed another replica's departure](departure-not-adopted.md)
- [A resync target was quarantined because its last stream was not recorded](unrecorded-stream-falsely-quarantined.md)
- [A resync's write p99 exceeded 10 ms because its sources did not pace it](sources-did-not-pace.md)
- [A resynced source did not know what a majority's other member lacked](member-lag-not-adopted.md)
- [A resyncing replica answered a read](read-reply-after-resync-start.md)
- [A scrub reported success and left corrupt blocks](scrub-dropped-repairs.md)
- [A short ownership recorded no progress of a scrub](scrub-checkpoint-after-seven-reads.md)
- [A slow replica that writes needed never finished its resync](slow-required-resync.md)
- [A snapshot listed a block as lost that a joining member held](repair-missed-joining-member.md)
- [A source with a failed disk reported its blocks as lost](failed-source-lost-blocks.md)
- [A stale probe answer makes `--revoke` keep the source](stale-probe-answer-keeps-source.md)
- [A waived resync target was overwritten although it had the only copy of a write](waived-target-was-only-saved.md)
- [A write that only a resync target had stored was discarded](streamed-write-discarded.md)
- [An acknowledged overwrite of a conflict became unreadable](overwritten-conflict.md)
- [An interrupted resync was quarantined after 4,096 generations](resync-older-than-history.md)
- [Each change of owner restarted a scrub](owner-change-restarted-scrub.md)
- [One corrupt block kept a recovered node `slow`](probe-of-corrupt-block.md)
- [Owner changes starved the resync of a damaged replica](owner-changes-starved-damaged-resync.md)
- [Reads of corrupt blocks stopped all other reads of a read-only volume](deferred-reads-blocked-others.md)
- [The fifth departure evicted the first, whose replica then lost a last copy](departure-evicted-by-count.md)
- [The lost last block of an unaligned volume could not be overwritten](lost-last-block.md)
- [The resync of a missing image filled its node](resync-filled-node.md)

## Snapshots, clones and backups

- [A backup kept a drain from finishing](backup-starved-drain.md)
- [A clone released a parent that one replica still needed](clone-released-parent-of-absent-replica.md)
- [A clone's copy made it unreadable while read-only](clone-copy-blocked-reads.md)
- [A clone's lost block could not be overwritten beside a snapshot](clone-snapshot-blocked-overwrite.md)
- [A clone's unreadable snapshot was listed as ready](clone-snapshot-hid-lost-parent-block.md)
- [A clone's zero marks tore an atomic write](clone-write-torn-by-its-marks.md)
- [A conflict mark destroyed a block that had just been copied](clone-mark-destroyed-fill.md)
- [A corrupt block of a parent failed its neighbors](lost-parent-block-failed-neighbors.md)
- [A creation at 256 snapshots waited for a merge](creation-waited-for-merge.md)
- [A deep chain of clones overflowed the stack](clone-chain-overflowed-stack.md)
- [A deep queue on a clone stalled its shard](clone-queue-stalled-shard.md)
- [A delayed resync named one snapshot at a time](resync-named-snapshots-singly.md)
- [A deleted snapshot was read from a replica that was behind](deleted-snapshot-readable.md)
- [A failed first snapshot limited the volume to 4 TiB](failed-snapshot-limited-size.md)
- [A failed write of the snapshot bindings was not repeated](snapshot-bindings-not-rewritten.md)
- [A failed write to a clone zeroed only the block that its parent had lost](clone-mark-zeroed-lost-block.md)
- [A first snapshot timed out on nodes near their margin](first-snapshot-near-margin.md)
- [A gateway without its file lost the bindings of snapshots with etcd](binding-lost-without-host-file.md)
- [A late member's lost entry destroyed a resync target's copy](lost-entry-during-resync.md)
- [A loss of etcd removed snapshots' sockets, and a restore reopened detached ones](snapshot-sockets-after-rebuild.md)
- [A lost header ended a clone's copy for good](clone-lost-header-ended-copy.md)
- [A lost map page hid the free blocks of a lost pool](lost-page-hid-free-pool.md)
- [A named snapshot reader evaded its binding from another address](snapshot-reader-new-address.md)
- [A promoted replica of a clone served zeros](clone-cursor-ahead-of-resync.md)
- [A rebuild failed the writes of a flat clone](rebuilt-flat-clone-failed-writes.md)
- [A rebuild listed an unconfirmed snapshot as complete](rebuild-confirmed-snapshot.md)
- [A rebuild marked an intact snapshot of format 2 as damaged](rebuild-damaged-intact-snapshot.md)
- [A rebuild reverted `snapshot unfence`](rebuild-reverted-snapshot-unfence.md)
- [A refused record served a deleted snapshot](refused-record-served-deleted-snapshot.md)
- [A reload closed a snapshot's connection after the deletion of its bitmap's base](reload-closed-snapshot-connection.md)
- [A rename of a volume ended the reads of its open snapshots](rename-ended-snapshot-reads.md)
- [A restoration destroyed an unchanged map page whose checksum the members had lost](restoration-replaced-page-without-checksum.md)
- [A restoration destroyed the last copy of an unchanged map page](restoration-replaced-unchanged-page.md)
- [A restore of etcd made a snapshot unconfirmed](restore-unconfirms-snapshot.md)
- [A restored etcd made a parent count as deleted](restored-etcd-hid-parent.md)
- [A resumed deletion of a snapshot answered `not_found`](resumed-snapshot-deletion-answered-not-found.md)
- [A resync could deliver a clone's cursor before its blocks](clone-cursor-overtook-resync.md)
- [A resync destroyed the only intact snapshot directory](only-snapshot-directory.md)
- [A resync's stream could deliver a clone's cursor before its blocks](clone-cursor-streamed-to-target.md)
- [A revert that had changed blocks was reported as cancelled](abandoned-revert-reported-as-cancelled.md)
- [A saved block without its checksum stopped a volume's writes](saved-block-without-checksum-stopped-writes.md)
- [A snapshot of a replaced history was listed as damaged](snapshot-of-replaced-history-listed.md)
- [A snapshot on full nodes stopped overwrites, or limited the size](snapshots-on-full-nodes.md)
- [A snapshot that a promotion had damaged was listed as ready](damaged-snapshot-listed-as-ready.md)
- [A snapshot was taken after its command had exited](snapshot-taken-after-client-exit.md)
- [A snapshot's reader was served after a successful evacuation](evacuated-snapshot-reader-served.md)
- [A test of unconfirmed snapshots raced with its own command](unconfirmed-snapshot-test-raced-command.md)
- [A whole-block write to a clone needed the old block](clone-write-needed-lost-block.md)
- [A write destroyed a snapshot's readable block when the pool was unreadable](unreadable-pool-lost-readable-block.md)
- [A write waited 30 s for a former disk, and then failed without a cause](write-waited-for-former-disk.md)
- [After a snapshot, trims failed and blocked other writes](trims-after-snapshots.md)
- [An idle snapshot reader got EIO while etcd was down](idle-snapshot-reader-missed-moves.md)
- [An outage of a clone's parent gave a vhost-user guest EIO](parent-outage-failed-guest.md)
- [An overwrite gave up a snapshot's block that an unmounted disk held](snapshot-block-on-unmounted-disk.md)
- [An overwrite gave up a snapshot's block that another replica held](overwrite-of-lost-blocks.md)
- [An unlisted snapshot kept a volume read-only](aborted-group-delayed-resync.md)
- [Concurrent attachments of snapshots failed](snapshot-attachments-in-one-key.md)
- [Each opening of a snapshot closed the gateway's links](snapshot-open-closed-links.md)
- [Failed reads of a snapshot raised no alert](snapshot-errors-uncounted.md)
- [Lost free blocks of the pool stopped every first write to a block](lost-pool-stopped-writes.md)
- [One reader received two snapshots of one name after a loss of etcd](snapshot-binding-lost-with-etcd.md)
- [Owner changes kept a resync from starting](owner-changes-starved-snapshot-check.md)
- [Owner changes made `backup export` fail](owner-changes-restarted-snapshot-scan.md)
- [Owner changes starve the resync of a volume with a snapshot (open)](owner-changes-starve-dependency-check.md)
- [Paced and concurrent backups failed with EIO](paced-backups.md)
- [Queued trims of a volume with a snapshot stalled its shard](held-trims-stalled-shard.md)
- [Reads of a clone's further ancestors needed etcd](clone-ancestors-needed-etcd.md)
- [Reads of a snapshot timed out in turn](snapshot-reads-timed-out-in-turn.md)
- [`resolve` erased the intact copy of an incomplete snapshot without naming it](resolve-erased-intact-snapshot.md)
- [The detach of a snapshot succeeded while its client kept reading](snapshot-detach-unconfirmed.md)
- [The oracle checked a group snapshot against the writes before a revert](oracle-checked-group-before-its-revert.md)
- [The replica with the only intact copy of damaged snapshots was deleted](damaged-snapshot-holder-deleted.md)
- [The status named one blocking snapshot at a time](blocking-snapshots-named-singly.md)
- [Transient read errors on all members left snapshots damaged](transient-read-errors-damage-snapshots.md)

## Status, advice and events

- [A clean stop of a controller left a change without an event](clean-stop-dropped-event.md)
- [A controller without etcd exported stale gauges](stale-fleet-gauges.md)
- [A crash of a controller left a change without an event](crash-dropped-event.md)
- [A duration aborted the command line](duration-overflow.md)
- [A majority member without a flushed write was reported in sync](majority-member-reported-in-sync.md)
- [A new volume was reported as unavailable after its first owner crashed](new-volume-reported-unavailable.md)
- [A partly resynced replica was offered as merely behind](mixed-replica-offered-as-behind.md)
- [A refused deletion advised `--force` for a live successor](deletion-advised-force.md)
- [A waiting vhost-user request counted as an error](waiting-requests-counted-as-errors.md)
- [Advice and previews hid a loss of data](advice-that-lost-data.md)
- [Advised commands could not be run](advice-lacks-required-options.md)
- [After a power cut, the status trusted renewed leases](dead-registration-shown-as-up.md)
- [An idle volume with hung members was reported as degraded](hung-members-counted-as-usable.md)
- [An unfinished creation waited, and status named no machine](unfinished-creation-named-no-machine.md)
- [Changes left no event](operator-events-lost.md)
- [`cluster status` omitted a stopped gateway that blocked new TCP clients](status-omits-awaited-gateway.md)
- [`GatewayWithoutEtcd` fired after a short outage had ended](gateway-alert-after-outage.md)
- [Hanging guests raised no critical alert](dead-gateway-raises-no-critical-alert.md)
- [`local up` recorded HTTP URLs for HTTPS controllers](local-cluster-https-url.md)
- [One corrupt replica flooded the log and etcd](corrupt-replica-flooded-events-and-log.md)
- [Status advised a removal that recovers nothing](useless-removal-advice.md)
- [Status advised only waiting for a blocked resync](blocked-resync-hid-remedy.md)
- [Status advised saving only one of two quarantined histories](advice-saved-one-of-two-histories.md)
- [Status offered only the choice that erased the volume's history](advice-omitted-unproven-history.md)
- [Status took a restarted member for an absent one](restarted-member-reported-absent.md)
- [The advice to save a lost snapshot exported another one of that name](advice-exported-namesake.md)
- [The advised removal did not end a volume's wait](removal-left-takeover-position.md)
- [The counts of writes since a fork were false](false-fork-counts.md)
- [The deletion that a rebuild advised ended the live successor's attachment](advised-deletion-disconnected-successor.md)
- [The page showed some states wrongly](page-hides-reverts-and-dead-gateways.md)
- [The preview of a removal ignored files of discarded writes](remove-preview-ignored-saved-writes.md)
- [The resync of a `majority` volume waited without a reason in status](majority-resync-waited-without-a-reason.md)
- [The review of a rebuild showed a refusal that only `--yes` ended](review-showed-internal-refusal.md)
- [The volume list repeated a row and accepted an unknown node](volume-list-filters.md)
- [The web page followed a name to another volume](page-followed-volume-name.md)
- [Three statements of the summary and the events were false](false-summary-statements.md)
- [Two addresses for each etcd member were reported as a split cluster](etcd-aliases-reported-as-split.md)
- [`volume lineage` said that a blank replica held a descendant](lineage-false-descendant.md)
- [`volume quorum` and `--former-disk` did not name what they risk](risks-not-named.md)

## Upgrades

- [A detach relied on the lease of a gateway that had none](finalization-trusts-absent-gateway.md)
- [A loss or restore of etcd reverted the cluster's format](restore-reverted-cluster-format.md)
- [A paused TCP guest of 0.1.0 gets a read-only export after the upgrade](paused-guest-of-0-1-0.md)
- [A rebuild served a snapshot that format 2 had marked as damaged](format-2-damage-after-rebuild.md)
- [A single member served and copied an old block after an upgrade](single-migrated-member.md)
- [A snapshot returns an old block that format 2 saved](format-2-saved-old-block.md)
- [An interrupted finalization left I/O limits only in etcd](interrupted-finalize-dropped-limits.md)
- [An upgrade forgets an unfinished deletion](upgrade-forgets-deletion.md)
- [`local up` failed on an earlier release's crashed cluster](local-up-after-crashed-release.md)
- [One member served an old block after an upgrade and a loss of etcd](uncompared-member-after-rebuild.md)
- [The kept replica's snapshot stayed damaged after an upgrade](format-2-damage-after-resolve.md)
