# A stop kills a live sibling's tool that has outlasted the gateway's timeout

Status: fixed.

**Found by** a tester of the MCP gateway. A live carrier's tool at a stdio server was still working after `--timeout`, so its permit was open. A sibling that had once made a plain call was stopped, and the gateway killed the process between the tool's debit and its credit. The permit stayed open. Without the stop the tool finishes. The guide says that the gateway waits for a moment when no other carrier has a call there, and gives a server at least a minute after a call has timed out.

**Cause.** `endIfSpent` in `stops.go` counts users, looks, tasks and holds, but not `mayWork`, which is all that is left of a call with no result.

It is new since 0.6.0, where a stop leaves the process alone.

**Fix.** A process lists each call until it has a final answer, has become a task, or has had its permit ended. It is not ended for a stop while a carrier that is not stopped has such a call. That also covers a tool that works on after -32603. To count `mayWork` would not do: any error sets it, also the stopped carrier's own, and it stays for an hour.

**Cost.** A thread that the stopped carrier left in the server lives until the sibling's permit has ended.

**Test.** [The case](../../../test/cases/connectors/stop-kills-siblings-slow-call.py).
