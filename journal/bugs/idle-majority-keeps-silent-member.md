# An idle `majority` volume keeps a hung member

- **Found by:** A model that tested the core on real processes.
- **Symptom:** A paused member stayed in the head for 40 to 45 s. A crash of the gateway and of another member in that time left the volume unavailable.
- **Cause:** By reading, the member is omitted only after its session ends, and the failure detector ends none without a pending request.
- **Not fixed,** for lack of time. `idle_majority_omits_a_silent_member` is the expected failure.
