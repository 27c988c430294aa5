# A test read through a process that a rebuild may fence

- **Found by** CI, once, in `displaced_owner_neither_writes_nor_reads_after_a_restore`.
- **Symptom.** Its last connection was refused as fenced.
- **Cause.** The test's process was both the displaced client and its successor, and both gateways were killed under it. If the controller owns the rebuilt volume before the restarted gateway reads it, that gateway cannot show that its client was not displaced, and fences it.
- **Fix.** The product is unchanged. A new process makes the last read, with the same assertion. The former process must then read the same data, after `volume unfence` if it is refused as fenced.
- **Cost.** A guest whose gateway was down during a restore may need `volume unfence`.
