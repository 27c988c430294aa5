# `local up` failed on an earlier release's crashed cluster

- **Found by** a model that tested recovery.
- **Symptom.** It failed with "waiting for the daemons of an older release to stop", although none ran.
- **Cause.** etcd extends every lease when it starts, and `local up` did not wait for those to expire. By reading, it also synced neither its configuration nor the credentials.
- **Fix.** It waits. One function now writes and syncs the configuration, the manifest, the credentials and the witness file.
- **Test.** `formats::mixed_versions::local_up_waits_until_the_registration_of_a_crashed_older_daemon_expires`. No test cuts the power after `local up`.
- **Cost.** Two syncs per file. If older daemons do run, the error appears after 60 s.
