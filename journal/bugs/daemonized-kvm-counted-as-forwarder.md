# A daemonized QEMU named `kvm` counted as a forwarder

- **Found by:** A tester (a model).
- **Symptom:** After such a QEMU was killed and a tool had written to its volume, each later one was refused the plain name until the host restarted.
- **Cause:** An orphan with an accepted socket counts as the worker of an exited forwarder. A daemonized QEMU with a monitor connection is such an orphan, and only a process name that starts with `qemu` exempted it.
- **Fix:** The name `kvm` and the name of the program's file exempt it too.
- **Test:** `qemu_is_recognized_under_the_name_kvm`.
- **Cost:** None.
