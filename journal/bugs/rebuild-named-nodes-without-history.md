# A refusal located a history on nodes that lack it

- **Found by:** A model that read the code.
- **Symptom:** The refusal of divergent histories named nodes as holders of a generation that only the restored record had.
- **Cause:** Without a holder, the message listed the generation's members.
- **Fix:** The message says that no replica holds it.
- **Test:** `refusal_does_not_locate_a_history_on_nodes_that_lack_it`.
- **Cost:** None.
