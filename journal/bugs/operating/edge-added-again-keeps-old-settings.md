# An edge that was removed and added again kept its old port and services

Status: fixed.

**Found by** a tester of the operator's tools. `edge add` reported the new port and service, and the edge used the old ones.

**Cause.** `edge remove` left `edge.json`, which the next `edge add` took for the operator's edits.

**Fix.** `edge add` gives that file the new port, service and public URL if the plan has no edge of that name. It does so before it saves the plan, so an interrupted command can be run again.

**A first fix** deleted the file, which [lost the operator's edits](../edges/edge-added-again-loses-its-certificate.md).

**Test.** test/cases/operator/edge-added-again-keeps-old-settings.py.
