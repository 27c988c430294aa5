# An evacuated snapshot's reader was served by former members

- **Found by:** A review by a model.
- **Symptom:** `gateway evacuate` succeeded while a majority of the members shared the gateway's partition, if the volume had continued without them.
- **Cause:** The command superseded only the present head. The gateway renews its lease through the last head that it has read.
- **Fix:** The command checks each set of members in the lineage since the attachment began. It fails while a majority of one is silent and not removed, or has no later generation. No format changes.
- **Test:** `evacuation_fails_while_most_members_of_an_earlier_head_may_serve_the_reader`.
- **Cost:** With two such nodes down, the evacuation needs one of them or `node remove`, even if the gateway is dead. A head that has left the last 4,096 generations is not checked.
