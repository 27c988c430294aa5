# Three statements of the summary and the events were false

- **Found by:** A model that tested the web page.
- **Symptom:** "6 of 6 healthy" with lost blocks; "a volume needs 3" racks while writes worked; an event called a replica of the kept side discarded.
- **Cause:** The page showed the count of one state. Both texts assumed one of their cases.
- **Fix:** The page counts the volumes that need no attention, and both texts are reworded.
- **Test:** The tests of `policy/src/summary.rs`, and the browser test of lost blocks. The event's wording has none.
- **Cost:** None.
