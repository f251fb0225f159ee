# A carrier's stop under one root is acknowledged while a descendant's call is open under another

Status: fixed.

**Found by** a reading of what is left of [the partial stop's bug](partial-stop-is-shown-acknowledged.md). An agent was rebound, and its child, born under the new root, held a permit.
The agent's stop under its birth root was acknowledged, and the child's call then committed. `RevokeCarrier` rightly gave `PENDING`, so this misleads whoever follows one stop's id alone. Release 0.6.0 does the same.

**Cause.** A stop waits only for the carriers in its own manifest. The new root lets the agent go once the agent itself has drained, and the birth root's manifest lacks the child.
Only `RevokeCarrier` and an incident put the stops of all the roots together. A partial stop makes the same gap longer.

**Why no small fix is sound.** The first of these was tried for partial stops, and undone. The others were judged by reading.

| fix | what is wrong with it |
|---|---|
| The new root lets the named carrier go only once its whole stop has ended | That release also ends the carrier at the sinks, and answers the other roots' revokes. They would wait for calls that are not theirs |
| The birth root's leader asks the other roots before it acknowledges | The entry of a provisional certificate also makes a stop final, without that leader's word. A stop under a third root has the same gap, and does not know the carrier's other roots |
| The API shows the stop as pending | Its signed certificate and its webhook would still say that it has ended |

**Fix.** From version 8 each root marks its stop as a part, in its state, its certificate and its event. [The design](../../parts-of-a-stop.md) needs no wait between shards.

**Test.** [The case](../../../test/cases/authority/birth-roots-stop-passes-open-call.py).
