# The stop of a carrier without helpers kills a live sibling's helper

Status: fixed.

**Found by** a tester of the MCP gateway. A carrier made one plain call. Afterwards its sibling started a helper with 6 s of work. The first carrier was stopped, and the helper was killed after 0.3 s. A stop should end only its own carrier's work. The guide says that the siblings' calls and tasks finish and that they lose the server's state, but not that work which is under way in their helpers is cut off.

**Cause.** `watchStops` kills the process at the stop of any carrier that has ever called a tool. It waits for calls and tasks, and not for the open holds of live carriers.

Release 0.6.0 does not have it, since a stop without helpers left the process alone.

**Fix.** The process ends only once no carrier has a hold for helpers there. [A sibling's round](stop-breaks-siblings-round.md) has the same fix, and its cost.

**Test.** [The case](../../../test/cases/connectors/stop-kills-siblings-helper.py).
