# `revoke --carrier` stops a carrier under a root that its question did not show

Status: fixed.

**Found by** reading, after [the same bug in the console](console-stop-takes-unshown-root.md). A carrier that is rebound while the question is open is stopped under its new root too.

**Cause.** The command did not send `only_under`.

**Fix.** After its question, the command looks again, and stops nothing if the carrier has another root. It then sends `only_under`, for a rebind in the moment between. With `--yes` there is no question, and the stop takes every root.

A node of release 0.6.0 passes over that field in gRPC, and refuses it in JSON. So the console, when it meets that refusal, also looks again and sends the stop without the field.

**Cost.** One more dry run. At a node of 0.6.0, a rebind between the second look and the stop is not noticed.

**Test.** [The script](../../../test/cases/authority/stop-prompt-takes-unshown-root.py), and `test/integration/console/carriers.test.js`.
