# A failed read's helper acted after the acknowledgement

Status: assumed.

A second reader of the gateway's spares found it, and a tester of the connectors reproduced it. Under `--reads-have-no-effects`, a read outlasted `--timeout` and then started a helper, which wrote about 285 times in the 3 s after the revoke was acknowledged.

**Cause.** A call's spare ended with the call's own permit, and the declaration ends a read's permit although the server has not finished. This was at first put down to a false declaration, but the declaration speaks of the read, and not of its helpers.

**Fix.** The spare of an unanswered read stays open until the process ends, and a fence kills the process (`outlastRead`). One spare serves all of a carrier's failed reads, so they do not pile up. A look for helpers at the fence would not do, since the helper may start later.

**Cost.** After a declared read has timed out, the carrier's next suspension, stop or seal also ends the process, even if the server has answered late. A shared process is never killed, so there the spare waits for a person or for the process's end.

**An attempt, which was undone.** The fix at first covered a read that was answered with a doubtful error too. That was thought rare, but the official SDK answers -32603 for every exception. So [a read of a missing file held a revoke](missing-resource-holds-revoke.md), and cost siblings their process.

**Still open.** A helper can still be missed [after such an error](read-answered-with-error-starts-helper.md). [A late declaration](late-declaration-frees-reads-helper.md) and [a settled spare](settled-spare-covers-later-read.md) were mended later.

**Test.** test/cases/connectors/failed-read-starts-helper.py.

**Later.** [A declared read is believed](../../declared-reads-are-believed.md) to start no helper, and gets no spare.
