# Keeping connections across a gateway's restart

SIGTERM closed every NBD connection. QEMU reconnects, but the kernel's client and libvirt 9.0's native disks do not, so an upgrade meant stopping guests.

## Who holds the descriptors

| option | why not, or why |
| --- | --- |
| systemd's descriptor store, with `systemctl restart` | The old process is gone before the new one starts, so a bad binary or configuration leaves the guests waiting. The process's start, its sandbox and its TLS to etcd are all inside the pause. SIGTERM does not tell a stop from a restart, and `local` would need a supervisor. Not built |
| `exec` in place | Keeps the pid, but has the same pause, and a failed start cannot be undone. Not built |
| The old process starts the new one, and names it in `MAINPID=` | Chosen. The new one checks its configuration and writes to etcd while clients are served, and the old one continues after any failure. It costs `systemctl reload` in place of `restart` |

A signal carries no result, so the request goes through a control socket. Its descriptor is passed on too, and the successor answers on it.

## No release

The first design drained and released each volume. That needs etcd in the old process, cannot be undone, and would have made the manager end the
implicit attachment of `nbd-client`, whose process has exited. Instead the old process only stops reading, waits for its outstanding requests, and exits.
To the cluster that is a crash at a quiet moment, which the simulator already covers. The exit also hands over every lock, port and file without further code:
the successor waits for it, and then starts as usual. The price is that a failure after the exit is a crash.

## Restored connections are accepted, not opened again

Opening them again would have closed them after `OPEN_TIMEOUT` without etcd, and could have changed their access. So the manager gets them as accepted connections without a record.
Its first read closes those that are not listed, before it acquires the volume. That is the existing rule for a change of ownership within one process.
One check was missing there: `volume attach --id` can reuse an id in a new volume of the same name, so the volume's id is compared too.

## Stopping anywhere

Passing outstanding requests would have needed the reply queue's internals in the format, and an order across connections. So they finish first, for at most 1 s.
Nothing may then wait for the client. Replies that the socket refuses go to a buffer. A partly received write is put back as a shorter command with the same cookie,
together with the error of its earlier segments. A throttled batch skips its limit.

## The pause

`scripts/measure-restart`: 100 volumes, 5,000 requests/s, six nodes, tmpfs, on a machine with a load average of about 40. Without a restart the longest request took 10 to 18 ms.

| version | longest request |
| --- | --- |
| The successor waits on the pidfd | 164, 215, 206, 211, 164 ms |
| It grows its descriptor table beforehand | 287, 195, 219 ms: no gain above the noise |
| The predecessor releases its locks and ports, and the first read overlaps the registration | 136, 131, 161, 146, 123 ms |

`perf` showed 35 ms in `exit_mmap` for 108 MB, and the kernel closes files only after that. So the predecessor now releases them itself, and the successor waits only until
no thread has an address space. That step fell from 47 to 7 ms. Draining and sending 101 sockets takes 5 to 7 ms, and registering 20 ms. The remaining 100 ms are 100 ordinary takeovers:
two swaps each, and the links' TLS handshakes. Opening the links before the pause was not tried.

## systemd 252

The packaged unit ran under Debian 12's systemd as PID 1 of an emulated guest, with the kernel's NBD client on the socket. Reloads, a failed reload and a later crash behaved as designed.
A stop after a reload did not. systemd marks a `MAINPID=` that is not yet its child as alien, does not wait for it, and sent SIGKILL right after SIGTERM. `ExecStop=` now waits.
