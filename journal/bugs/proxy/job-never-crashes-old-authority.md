# `service set --job-never` panicked an authority of 0.4.0, which could not restart

Status: fixed in part.

**Found by** a tester of the clients, before and during a rolling upgrade. The command said `OUTCOME_UNKNOWN`, the control group's members of 0.4.0 panicked at every start,
and no revoke could be made until they ran the new program.

**Cause.** Only the new leader checked the cluster's version. An older one stores a service's settings with the fields that it does not know, and its members decode their log strictly.

**Fix.** The Go client, and so the command, refuses such a request before it sends it, and so does a new node before it relays it. Both use `declared.CheckVersion`.
It covers `never`, `former_headers` and `configured_headers`, and for a leader of 0.3.0 also `allow`, `former` and the declarations of version 4.
This release had the same mistake towards later ones, so a node now relays no change of the control group with a field that it does not know itself.

The other new fields of public requests reach no log of 0.4.0: `VouchRequest.stopped` is used only by the node that is asked, and those of `ListRoots` and `PassUnfenced` are in reads.

**What is left.** 0.4.0 cannot change, so a request that goes straight to an old node as binary protobuf, by raw HTTP or gRPC, cannot be helped. It refuses the same field in JSON.

**Cost.** The client reads the map once more before it refuses, since the version may just have risen. A node refuses an unknown field in such a change, where some calls passed over it.

**Tests.** `TestASettingIsNotSentBeforeTheClusterKnowsIt` in client, and `TestAChangeIsNotRelayedToALeaderThatMayNotKnowItsFields` in internal/server/admin.
