# Advised commands could not be run

- **Found by:** A tester (a model).
- **Symptom:** `credentials issue` advised a new directory for a machine that replaces a dead one. The advice of `rotate-authority` lacked `--dir`, and that of a failed export `--output`.
- **Cause:** The messages were written without the commands' required options. A scan that parsed every advised command with the real parser found the others.
- **Fix:** The `credentials` commands build their advice from the tree's path, and `issue` names the `renew` command. The runbook has the steps for a replaced machine.
- **Test:** `credentials_of_a_replaced_machine_are_renewed_as_the_refusal_advises`, which runs the advice.
- **Cost:** None.
