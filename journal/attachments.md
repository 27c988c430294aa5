# Attachments

## Problem

In 0.1.0 a volume belonged to a connection. With `qemu-io` and `reconnect-delay` against that release:
a guest displaced by `volume takeover` came back and replaced its successor's block; an idle guest
wrote into a new volume that had its old volume's name; and two processes wrote one volume at once.

## Where the state lives

Attachments and fences are one list in the volume's record, so one swap both admits a client and
fences its predecessor. The takeover's first swap carries the change. Attaching 600 volumes took
3,603 etcd operations before and after, in each of three runs. They were batched into 435 to 596
transactions before and 629 to 703 after, but that compares a release with a dev build on a loaded
machine. Releasing them takes 2,400 operations instead of 1,200.

A restarted gateway has to find its attachments, to listen on their sockets and to notice exits.

1. **Read all records.** 900 gateways times 6,000 records after a power cut.
2. **Let the controller tell it.** Guests could then not reconnect without a controller.
3. **A local file.** `/run` is empty after a reboot, and the gateway would have state.
4. **An index key per gateway and volume**, written in the transaction that adds an attachment. Chosen.
   A swap that lands late writes the key again, so the gateway also cleans up after that.

A deletion moves the fences to a key of their own, and a creation moves them back. The creation first
assumes that there is no such key and checks that in its transaction, so it needs no extra read.

## Decisions that were not obvious

- **Suspended is not fenced.** A takeover and its reversal did no harm in 0.1.0, and a TCP client behind
  a partition has lost nothing until someone else attaches. So both are fenced only then.
- **The first cause of a close counts.** QEMU also closes a socket that the gateway has closed. Taking
  that for the client's goodbye would end the attachment just before the resend.
- **No new client while etcd is down.** Admitting it in memory was the first plan. A successor fences only
  what the record names, so a crash of the gateway would bring the first fault back.
- **A promotion is refused under an idle guest**, whose caches would describe the discarded history. Two
  existing tests had to detach their own process after a simulated power loss.
- **`--owner` checks the peer's uid** instead of calling `chown`, which would need `CAP_CHOWN`.
- **Unanswered requests move to the next owner**, writes first and in order. Resubmitting each connection's
  requests separately could show a reader a block that returns to an earlier write.
- **The last owner restores the list after a rebuild.** Otherwise a loss of etcd would remove every guest's
  socket. A model-labelled review then found the reverse fault: a restored snapshot revived a guest that had
  been detached since. A rebuild now fences the entries of a record that has missed an owner.

## Five faults that aimed scenarios found at a8a0650

Eleven tests on real processes failed on that commit.

**A socket's writer was known only by its open connection.** An idle QEMU does not reconnect, so after a restart of the
gateway the next process became the writer. The attachment now lists its writers' processes.

- Waiting for the swap before the handshake would keep a guest from restarting while etcd is down, which works today.
- Admitting it in memory alone brings the fault back if the gateway crashes during that outage.
- Chosen: the change takes effect at once, and a file beside the sockets holds it until the record does.
  It needs no sync, because the processes that it names do not survive the host.

**A TCP client's second connection.** Its first write used to close the earlier connections, so two QEMUs with one
identity took turns. NBD has nothing that tells a second client from a reconnection, but TCP does: a second client's
rival answers a keepalive probe, and a lost connection is reset or silent. A read-only export after a fixed delay was
rejected, since a reconnecting QEMU with `auto-read-only` would stay read-only. What remains is that a second client is
taken for the first while that is disconnected. A fence was also looked up by gateway and client; it now holds everywhere.

**A detach counted any finished takeover as a fence**, even one that no node had answered, and a repeated detach saw an
owner that was already gone from the record. Ended attachments now stay in the record as revocations until their gateway
confirms them, a later owner commits a generation, or a takeover reaches a member of every write quorum.

**Every detach fenced the owner, also a reader's.** A takeover that was fenced in turn reported `Unavailable`, and the
manager closed the connections of any ownership that had never been writable. That rule protects reads of unacknowledged
writes, so it now applies only if a read was answered. A reader's detach waits for the gateway and never fences a writer.

**Socket names could be listed** although the directory has mode 0711: `/proc/net/unix` shows the path of each `bind`.
The gateway binds a numbered name and links it. The libvirt set-up with one user per guest was not run under libvirt.

The extended simulation found one more fault of a8a0650, in 2 of 50,000 seeds. A suspended process that moved to another
gateway had its entry replaced, and if that connection was then refused, it had neither an attachment nor a fence. It
also found one in the new code: a second TCP client's clean close ended the attachment of a suspended first one.
Reading found that `share --revoke` left two writers on one socket.

A model-labelled review of these fixes found four more faults:

- A fence that held everywhere also locked out `127.0.0.1` on every other host, so a guest on loopback TCP could not restart
  elsewhere. Putting the host into the identity would have made each running guest a new client at the upgrade. The entry
  holds the host's boot id instead, which only the lookup on other gateways uses.
- The numbered socket name ended in `.new`, and the AppArmor rule had become `*.sock`. In `security/apparmor/af_unix.c` the
  check uses the listener's bound path, so such kernels would have refused every guest. This was not run under AppArmor.
- `volume delete` ignored an unconfirmed revocation, so that it would work with all nodes lost. `node remove` now covers that.
- A repeated detach failed once the gateway had confirmed the first. Accepting any unknown id would hide a typing error while
  the guest keeps writing, so the record keeps the last 16 detached ids.

Two limits of the keepalive probe remain, both from reading. A socket that a client closed during a partition answers until its
FIN is retransmitted, so a guest that restarts just then is read-only. And a tool that only reads holds the writable connection if it
connects before a guest with the same identity.

## Two TCP clients with one identity

A second client passed for the first while that one was disconnected, and the first could then resend old writes. Reading found a second fault:
a FIN or a reset without `NBD_CMD_DISC`, as from a proxy, ended the attachment and left no fence.

| option | result |
| --- | --- |
| Writable TCP exports need an explicit attachment | It breaks every `qemu-img convert` over TCP, although one that ends cleanly is safe |
| Only an explicit attachment's id resumes | One attachment would have writers on two transports, and a backup job would need the controller's API |
| Allow one reconnection | It may be the second client's |
| An anonymous writer never resumes | Built in 814ea55, and removed. Every guest with a plain TCP URI lost its disk when the gateway restarted, against the invariant that an attachment outlives a restart, and each run of fio fenced its host |
| **The client may name itself in the export** | Chosen. It adds one field to the identity, so fences and snapshot bindings apply as they are |

A client sends `NBD_CMD_DISC` and closes at once, and `poll` shows the close first. A new connection therefore waits up to 1 s for its predecessor's last command.

I expected every tool to send that command. fio's engine does not, not even on the connection that reads the size, so an anonymous close still ends the attachment.

## Simulation

The replication's simulator has one oracle per volume id, and this fault spans two volumes of one name. So
attachments have their own runs over a modelled owner, at about 1,000 seeds per CPU second. All failures of
the first runs were faults of the model. One of 11 planted bugs survived at first: simulated guests opened a
spare connection at once, and the check at that moment hid the missing check before each batch.

Seed 6366466 reported two writers after `share --revoke`. The check was wrong. A detach had fenced the gateway's owner at the replicas, and the gateway
had not noticed yet, so it let a former writer reconnect from its cached record. It must do that while etcd is down, and neither connection could reach the volume.
The check now accepts two former sharers only while the replicas refuse the gateway's owner and its cached record is shared. It is repeated
for all connections whenever an ownership starts to forward requests.
