# `local up` recorded HTTP URLs for HTTPS controllers

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After `local up --set controller.loopback_https=true` had succeeded, every command failed.
- **Cause:** The scheme in `cluster.json` was a constant.
- **Fix:** It follows the controllers' configuration.
- **Test:** `commands_reach_a_controller_that_was_created_with_loopback_https`.
- **Cost:** None.
