# A binary read with an unknown field succeeded at one node, and got `UNAVAILABLE` at the others

Status: fixed.

**Found by** a tester of the API's transports. `GetRoot` and four other reads succeeded at the shard's leader. The other nodes waited 5 s, and then advised upgrading that leader.

**Cause.** The port kept a binary request's unknown fields. The request then travelled inside a message between nodes, which a remote leader's `store.Decode` refuses. A local leader got it undecoded.

**Fix.** The port refuses an unknown field at any depth as `INVALID`, as it does in JSON. Dropping such fields would have passed the script too, but would ignore a newer client's filter or dry run in silence.

**Cost.** A client that is newer than its nodes may send a new field only once the cluster's version has it.

**Test.** `TestAnUnknownBinaryFieldIsRefusedAtAnyDepth` in internal/wire/rpcserver, and test/cases/outside/unknown-field-hangs-reads.py.
