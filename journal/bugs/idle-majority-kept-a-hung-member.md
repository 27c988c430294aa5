# An idle `majority` volume kept a hung member

- **Found by:** A review by a model.
- **Symptom:** A member hung while the volume had no requests, and stayed in the head for 45 s. If the gateway and another member crashed meanwhile, the volume waited for it.
- **Cause:** Only requests were timed.
- **Fix:** The owner of such a head checks its fence on each idle member every 5 s. A member that has not answered by the next check, although another has, loses its session. The head omits it within 12 s of the hang.
- **Rejected:** Periodic read rounds. Their timeout is 20 ms, and a late answer would eject the node from every volume of that gateway.
- **Test:** `idle_majority_omits_a_silent_member`, `idle_majority_keeps_its_generation_while_all_or_none_of_its_members_answer`.
- **Cost:** One small request to each member of an attached `majority` volume every 5 s.
