# Two cluster tests depended on the controller's own takeover near a rebuild

- **Found by:** CI, and a model that repeated 86 cluster tests 20 times each. Each failed once, and the causes are inferred from those logs.

| test | symptom | cause | fix |
| --- | --- | --- | --- |
| `rollback_of_every_disk_is_refused_while_the_gateway_is_down_and_after_a_rebuild` | After the rebuild, `gateway-1` answered "this client is fenced", and never "no replica is proven current" | The test's process had been a client just before the loss of etcd, and the controller had acquired the volume since. A gateway that still knows such a client fences it | The test requires the same refusal from a process that starts after the rebuild. A first attempt ran `volume unfence` instead, and failed in 1 of 24 runs: the old process then waits for the fences of `gateway-0` |
| `running_gateway_restores_the_idle_socket_that_a_rebuild_has_removed` | The attachment never returned | The controller acquired the restored record just before the rebuild, and the gateway took that epoch for a successor's | A gateway now restores its clients across such an epoch: [missed-owner-fenced-after-takeover.md](missed-owner-fenced-after-takeover.md) |
