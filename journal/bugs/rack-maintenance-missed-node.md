# A rack's maintenance missed a node that joined it

- **Found by** a model that tested the operator's tools.
- **Symptom.** A node of a rack in maintenance was removed, and returned with a new disk. It got replicas, a second rack was approved, and stopping both gave a guest EIO.
- **Cause.** A request covered only the nodes that its rack had at its start, and `node remove` took the node out of it.
- **Fix.** The controller's view and each check derive a request's nodes from the rack's present ones, at the request's position in the queue. A removal ends only the node's own request.
- **Tests.** `moves::rack_stays_in_maintenance_after_a_disk_replacement` and `maintenance_of_a_rack_covers_a_node_that_joins_it_later`.
- **Cost.** A new disk or node in that rack gets no replica until `node maintenance end`.
