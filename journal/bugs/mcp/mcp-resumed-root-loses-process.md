# A resumed root lost its process as soon as it started a helper

Status: fixed.

Found by a tester of the MCP gateway. A call timed out with no helper, and its root was suspended and resumed. A later call started a helper, and the gateway killed the process.

**Cause.** The hold of [the call in doubt](mcp-timed-out-call-leaves-helper-uncovered.md) had heard of the suspension, and waited for a helper to kill. Nothing told it of the resume.

**Fix.** Before it kills for a suspension, a hold asks the sink whether its permit is still waited for. If not, it stays open and watches for the next fence. A revoke kills without asking.

**Cost.** Such a kill comes one listing later, or 10 s later if the sink is silent. The process is still killed if that listing fails or lacks the hold, as when a person has settled it, or it is under a root that the carrier was rebound to.

**Test.** `TestACallInDoubtMayYetStartAHelper` in guard/mcpguard, "a resumed root keeps its later helpers".
