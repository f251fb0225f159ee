# A revoked parent that continued as new ended its rebound child

Status: fixed.

Left over from [the fix for lost signals](temporal-closing-run-drops-signals.md).

**Cause.** A run that continues as new did not ask whether it was revoked, and its close ended its children.

**Fix.** It asks as any closing run does: once, and within its workflow task, so that it loses no signal. If it is revoked, it waits for its children.

**Cost.** One local activity for each run that continues with running children. As before, a parent that gets no answer closes.

**Test.** The scenario `continuing parent`, in test/integration/temporal. The scenario `outage` checks that a live one still closes.
