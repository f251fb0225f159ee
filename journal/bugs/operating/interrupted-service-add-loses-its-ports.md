# An interrupted `service add` cannot be finished once an edge has been added

Status: open.

**Found by** a tester of the operator's tools. docs/operating.md says that every command is safe to run again after an interruption. `rootfence service add crm --external` was interrupted after it had put its first node, crm-0, into the map. It first showed when the command timed out by itself on a crowded machine. `edge add` on the same host then gave the new edge the port of crm-0, so `status` listed both at one URL. The repeat of `service add` was refused with "a node named "crm-0" exists with other addresses or was removed, and names are never reused; choose another name". The command derives its nodes' names, so another name means another service's name, and removing crm-0 would use the name up for good. Meanwhile crm-0 is a silent node, which keeps `status` unhealthy.

**Cause.** `addNodesAndService` in internal/cli/service.go adds the nodes to the map one by one, and the plan learns of them only at the end. `nextPort` goes by the plan alone, so `edge add` takes a port that the map has given out, and the repeat chooses later ports for the same names.

Release 0.6.0 has it too.

No fix has been attempted. The plan would have to reserve the ports before the first node enters the map, and give them up if the service is refused.

**Test.** [The case](../../../test/cases/disks/interrupted-service-add-loses-its-ports.py).
