# A stop uses up the key of a sibling's call that is between two rounds

Status: fixed.

**Found by** a tester of the MCP gateway. A stdio server had asked a live carrier for input. A sibling, which had once made a plain call, was stopped. The live carrier's next round got `UNAVAILABLE`, and its retry reached a new process, which refused the `requestState`. That error was then replayed for the key, so the order was never made. The guide says that the gateway first lets the other carriers' calls finish.

**Cause.** `watchStops` kills the process, and `dropIfOver` waits only for `effects` and `tasks`. Only an eviction looks at `awaitsRound`.

Release 0.6.0 does not have it, since a stop without helpers left the process alone.

**Fix.** A stop only marks the process as spent. It still takes calls, and ends at the first moment with no call, task, held helper or awaited round (`endIfSpent`).
A longer wait before the kill would not have been enough, since the next round would still have gone to a new process.

**Cost.** The stopped carrier's thread lasts for as long as its siblings keep the process busy. No acknowledgement waited for that kill.

**Test.** [The case](../../../test/cases/connectors/stop-breaks-siblings-round.py).
