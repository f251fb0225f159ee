# An old copy of the directory took a shared service from a node

Status: fixed.

**Found by** a tester of the operator's tools. `node set-address`, in a copy from before `service add --shared`, wrote files with which the sink could not start.

**Cause.** `CheckRevision` let a plan lack any service. That was harmless while each added service had nodes of its own.

**Fix.** `CheckRevision` refuses a plan that lacks a service of one of its own nodes. That covers `node add` and `archive set` too.

**Rejected.** `CheckCurrent` would also refuse a directory that lacks only an isolated service, although it can still write its own nodes' files.

**Test.** test/cases/operator/old-copy-takes-service-from-node.py and `TestAPlanThatLacksAServiceOfItsOwnNodeIsRefused`.
