# Concurrent attachments of snapshots failed

- **Found by:** A model that tested backups.
- **Symptom:** With 600 attachments from 32 clients, commands failed and etcd's memory grew.
- **Cause:** One entry held all of a gateway's attachments, so every change rewrote it and conflicted with the others.
- **Fix:** Each attachment has its own entry. The first process that lists the former entry converts it.
- **Test:** `attachments_and_opens_succeed_while_etcd_answers_late`; `state_of_format_3_keeps_its_data_snapshots_and_attachments` covers the conversion.
- **Cost:** None.
