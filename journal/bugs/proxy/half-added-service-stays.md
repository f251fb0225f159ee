# `service add --shared` cannot be given up half way

Status: open.

**Found by** a tester of the proxy. The command was interrupted while a sink was down. `service remove` then found no such service, and the nodes' files kept it.

**Cause.** The command writes the nodes' files first, and changes the map only once every sink has loaded them. Nothing takes a service out of those files.

**Not tried.** Taking it out of the files is not enough. A running node never unloads a service, so a second `service add` of that name with another upstream would be served by the first one's settings.

**Test.** [The case](../../../test/cases/proxy/half-added-service-stays.py), which is expected to fail.
