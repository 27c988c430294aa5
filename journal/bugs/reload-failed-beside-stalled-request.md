# A reload failed beside a stalled NBD request, and then blocked that client

- **Found by:** A tester (a model).
- **Symptom:** One waiting write, or a paced backup, made each reload fail. That client's next read then took 28 s.
- **Cause:** A connection was suspended only once its window was empty, and did not notice that the reload had ended.
- **Fix:** After 0.4 s it withdraws its requests, and puts them back into its input as commands. A command's segments are answered in order, so that its rest is one shorter command. The successor submits them as inherited writes.
- **Test:** `stalled_commands_pass_to_the_successor_and_are_answered_once`, `restart_passes_on_a_stalled_request_and_is_refused_if_it_would_lose_a_proof`.
- **Cost:** A withdrawn request's timeout starts again. A block status of several contexts fails if it stalls between two of them.
