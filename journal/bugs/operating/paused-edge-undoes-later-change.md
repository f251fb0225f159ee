# A paused edge brought back a removed trust, a withdrawn declaration or observe mode

Status: fixed.

**Found by** a tester of the edges. A client's edge was paused, so `SetTrust` succeeded at another edge, and then `RemoveTrust` did. The first edge woke and passed on the first attempt, and the trust stood again.

**Cause.** Clients repeat a change of the control group while an earlier attempt can still land, and nothing told the attempts of one change from a new change.

**Fix.** The Go client draws a `changeId` for each change. The control group's leader looks up a digest of the id, the key's name and the request, among the recorded events and its own pending proposals, before it decides. A repeat gets the newest state. A change that changed nothing is recorded too, since its late attempt could change something. `CreateKey` needs no id, because names are never reused.

**Cost.** Each change leaves a record of about 35 bytes for good. Ids are sent only at cluster version 7, so earlier clients and clusters stay exposed, and a client asks an older cluster for its map before each change. A call that ends with `OUTCOME_UNKNOWN` may still take effect once, at any later time, as that reason says. A node's own checks may refuse a repeat after a newer change, and the client then reports `OUTCOME_UNKNOWN`.

**What was set aside.** Reading ahead for a Cancel only narrows the race. An expected version of the state would often fail, since every recorded OAuth token raises it. A bounded list of ids is [an older bug](../authority/late-resume-ends-newer-suspension.md).

**Test.** `TestALateOrForeignRequestReplacesNoNewerChange`, and the cases `edges/paused-edge-undoes-later-change` and `leads/late-service-set-widens-scope`.
