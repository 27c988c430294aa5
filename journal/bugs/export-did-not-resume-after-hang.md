# An export did not resume after a hung controller

- **Found by:** A tester (a model).
- **Symptom:** After a hang of over 60 s and a restart, `backup export` failed without one further attempt.
- **Cause:** The timeout for resuming ran from the last frame, so the hang had used it up.
- **Fix:** It runs from the first error after a frame.
- **Test:** `export_continues_after_a_controller_has_hung_for_longer_than_the_resume_timeout`.
- **Cost:** None.
