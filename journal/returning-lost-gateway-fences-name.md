# A gateway that returns after `--lost-gateway` fences a restarted guest's name (open)

- **Found by:** a model that tested the clients.
- **Symptom:** The guest was restarted with its former client name on another gateway. It keeps running, but its next start is refused.
- **Cause:** The returning gateway restores its saved entry as a fence, which covers the name everywhere. It cannot know that its client was stopped.
- **Test (expected failure):** `lost_gateway_that_returns_does_not_fence_the_name_of_a_restarted_guest`. No fix was attempted.
