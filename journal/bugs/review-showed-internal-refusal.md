# The review of a rebuild showed a refusal that only `--yes` ended

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `cluster rebuild` refused a volume whose owner was changing its generation, and named no action. With `--yes` it succeeded.
- **Cause:** That refusal only asks for fences and another survey, and a review sends no fences.
- **Fix:** A review applies the fences to its own survey.
- **Tests:** `review_shows_the_record_that_follows_the_fences`.
- **Cost:** A review plans twice.
