# A stop breaks off a sibling's call that is declared to have no effects

Status: fixed.

**Found by** a tester of the MCP gateway. A live carrier had a call of 6 s under way to a tool under `--no-effects`. A sibling, which had once made a plain call, was stopped. The call got `UNAVAILABLE` in place of its result. The guide says that the gateway first lets the other carriers' calls finish.

**Cause.** `watchStops` kills the process, and `dropIfOver` waits only for the calls that hold a revoke. No acknowledgement waits for this kill, so it could wait for all.

Release 0.6.0 does not have it, since a stop without helpers left the process alone.

**Fix.** The process ends only once it has no call of any kind. [A sibling's round](stop-breaks-siblings-round.md) has the same fix, and its cost.

**Test.** [The case](../../../test/cases/connectors/stop-breaks-siblings-declared-call.py).
