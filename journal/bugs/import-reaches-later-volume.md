# A delayed import deleted or overwrote a later volume

A model that tested the operator's tools paused an import's gateway and reused the volume's name. Each step resolved the name again. Now the CLI and the controller pin the first id, and transfers open `ID:NAME`.

Test: `delayed_transfers_do_not_reach_a_later_volume_of_their_name`. Cost: one etcd read per transfer.
