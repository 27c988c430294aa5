# An interrupted import left a healthy volume

A model that tested the operator's tools sent SIGHUP to an import, and read zeros. Only the CLI knew that the volume was incomplete. Now the record says so until the import confirms its end, and gateways refuse other clients. A loss of etcd loses that mark.

Test: `interrupted_import_leaves_no_usable_volume`. Cost: one record field.
