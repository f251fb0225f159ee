# `revoke --carrier` stops a carrier under a root that its question did not show

Status: open.

**Found by** reading, after [the same bug in the console](console-stop-takes-unshown-root.md). A carrier that is rebound while the question is open is stopped under its new root too.

**Cause.** The command does not send `only_under`.

**Fix.** None has been tried. The refusal is `UNAVAILABLE`, which the command would have to tell from an outage, and it would have to drop the stop that it has saved.

**Test.** [The script](../../../test/cases/authority/stop-prompt-takes-unshown-root.py).
