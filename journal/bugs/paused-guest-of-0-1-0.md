# A paused TCP guest of 0.1.0 gets a read-only export after the upgrade

- **Found by:** A model that read the documented limits.
- **Symptom:** The guest cannot resume writing.
- **Cause:** Its URI has no client name, and 0.1.0 stored no attachment.
- **Why it stays:** Nothing distinguishes the guest from another anonymous program. Letting the first one write would bring back [two writers](anonymous-tcp-writers.md) on every such volume.
- **Since then:** TCP accepts only [attachments](../attachment-allow-list.md), so the upgrade requires such a guest to stop. Its expected-failure test is gone.
