# An export succeeded with an image that the volume never held

A model that tested backups connected a writer during an export, and named another cluster's gateway. The command checked for clients once, and connected by name. Now it connects by id, and must be the only permitted writer throughout.

Test: `export_fails_unless_it_excludes_all_writers`. Cost: a shared or migrating volume is exported through a snapshot; one record field.
