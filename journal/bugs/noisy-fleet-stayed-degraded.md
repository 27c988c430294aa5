# Noisy machines kept a sixth of the volumes degraded

- **Found by:** A run on 90 virtual machines, by a model.
- **Symptom:** Without any fault, 97 to 118 of 600 volumes had two members.
- **Cause:** The detector compared each node with the median one. A tenth of the machines lost much of their CPU time, so each of them was slow by that measure, and each degraded 3% of the volumes.
- **Fix:** While three nodes lag persistently, [only an outlier is slow](../noisy-fleets.md).
- **Test:** `noisy_fleet_keeps_its_redundancy_and_ejects_a_silent_rack_in_time`, `node_that_is_far_slower_than_the_noisy_ones_is_ejected_and_rejoins`, `slow_rack_of_a_quiet_fleet_is_not_taken_for_noise`.
- **Cost:** Guests wait for the noisy machines: the model's write p99 rises from about 20 to 41 ms.
