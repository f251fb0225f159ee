# A hold that a person had settled still covered later helpers

Status: fixed.

Found by a tester of the MCP gateway. A call timed out with no helper, and a person truthfully settled its hold. The carrier's next call started a helper, which acted after a suspension had taken hold, or after a revoke at a shared process.

**Cause.** Since [a call in doubt gets a hold](mcp-timed-out-call-leaves-helper-uncovered.md), a hold can be open with no helper. Later calls relied on it, and nothing tells the gateway of a settlement.

**Fix.** No later call relies on a hold that has a call in doubt. It opens its own.

**Tried on paper.** Passing over only a hold that has never seen a helper misses one whose helpers have ended, and one that saw another carrier's.

**Cost.** Each call in doubt has a hold of its own, so one helper may count as several effects. That call's own later helpers are [another bug](mcp-hold-settled-before-its-call.md).

**Test.** `TestACallInDoubtMayYetStartAHelper` in guard/mcpguard, "its settled hold covers no later call".
