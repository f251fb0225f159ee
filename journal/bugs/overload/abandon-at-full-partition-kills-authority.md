# Abandoning a permit at an overloaded service ended authority nodes

Status: fixed.

**Found by** a reviewer of the code, who then filled a partition with settlements. One `permit abandon` ended two of three authority nodes, and no root could be revoked.

**Cause.** A node notes a partition's overload in its record of the service. An authority node hosts no service, so that record was nil. Only net/http recovered from a panic. Under frames and gRPC the process ended, and the client carried the request to the next node.

**Fix.** A node notes the overload only if it hosts the service. Every handler, under all three transports, and each part of `relay.Concurrently` defers `rpc.Survive`, which logs `panic serving a call` with the stack and answers `OUTCOME_UNKNOWN`. The independent suite fails on that line. A group's loop and the door for batches still end the process, because they hold state that other callers share.

The reviewer named three neighbours, which were changed too:

- An unknown binary field travelled inside a group's request. A remote leader refused it as `UNAVAILABLE`, and a local one took it. Such a field now gets `INVALID` when the request is decoded, as it does in JSON.
- A waiting suspension kept a root's ledger rows across steps, although a checkpoint may delete them. They are now read from the step that takes them.
- `Apply` read a hint that only the leader sets. The hint can now only choose between two refusals.

The last two were found by reading. Nobody has seen them fail, and no new test shows them.

**Cost.** A node now refuses a newer client's unknown binary field, which it used to ignore. Clients must check the version before they send a field that is added later.

**What was set aside.** Giving settlements another status in `takeOps` would have left the same status in `shedOps`. Dropping unknown fields would have let a node make a change without a setting that its caller asked for.

**Test.** `TestANodeThatDoesNotHostAServicePassesOnItsOverload`, `TestAHandlersPanicEndsOnlyItsCall`, `TestAPanicFailsOnlyItsPartOfACall`, `TestAnUnknownBinaryFieldIsRefusedAtAnyDepth`, and the case `review/abandon-at-full-partition-kills-authority`.
