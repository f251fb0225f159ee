# A hold that a person settled before its call left later helpers uncovered

Status: fixed.

Found while fixing [its neighbour](mcp-settled-hold-still-covers.md). A call timed out, and a person truthfully settled its hold while no helper ran. The tool started one and ended, and the person settled the call. The helper acted after the acknowledgement.

**Cause.** A hold also stands for helpers that are still to come, and the sink let a person end it on a word about the present.

**First attempt.** The gateway looks for the hold once a second, and opens another if it is gone. A fenced or suspended root gets no new permit, so that only narrowed the bug. It stays, for sinks of 0.4.0.

**Fix.** The sink's leader refuses a person's settlement of a hold while the same carrier has a call with effects open, under any root.
It was a wrong guess that this needs a link between the two permits: they share their carrier, and so their partition. Nothing that is stored changes. `--force` still abandons a hold.

**Cost.** The person settles the calls first, or waits for them. That includes calls that have nothing to do with the hold, also those of a rebound carrier under its new root.
Before cluster version 5 the refusal has the text about a holder that may be alive, since an older node would take a new status for a success.

**Tests.** `TestAPersonSettlesAHoldOnlyAfterItsCarriersCalls`, in internal/core/sink, and `TestAPersonsSettlementUncoversNoHelper`, in guard/mcpguard.
