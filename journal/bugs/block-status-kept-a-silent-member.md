# Block status kept waiting for a silent member

- **Found by:** A tester (a model).
- **Symptom:** While one member hung and the client sent nothing else, each block status request took 1 s and reported holes as data.
- **Cause:** The failure detector times writes and read rounds, and block status sent neither.
- **Fix:** An overdue query that some member has answered starts a round without a read. The query itself is not timed, since its duration depends on the extent.
- **Test:** `block_status_ejects_a_silent_member`.
- **Cost:** The first such request still takes 1 s. A member whose disk alone hangs answers the round, and stays until the next write.
