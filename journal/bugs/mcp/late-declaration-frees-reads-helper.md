# A late declaration lets a failed read's helper outlast the revoke

Status: fixed.

Found by a tester of the gateway's fixes. A read timed out, and the owner then declared `--reads-have-no-effects`. The read's later helper wrote about 290 times in the 3 s after the acknowledgement. Release 0.6.0 does this too.

**Cause.** [The fix for a failed read's helpers](failed-read-starts-helper.md) reads the declaration at admission. `outlastCall` sees only that the read's permit has ended, and not that a declaration ended it.

**Fix.** When a read's permit has ended, its spare looks up the key's receipt. If the outcome is `read`, or the sink does not say, the spare stays as it does under an earlier declaration.
The same mistake ended the spare of a read that was still under way when a declaration ended its permit, as after a pause of the gateway. That spare now waits for the read's end.

**Cost.** One more request to the sink for each undeclared read that has failed.

**Test.** test/cases/connectors/late-declaration-frees-reads-helper.py.

**Later.** [A declared read is believed](../../declared-reads-are-believed.md) to start no helper, and gets no spare. That change dropped this fix too.
But a declaration that is made at cluster version 7 says nothing of helpers, so a new gateway then let a helper write 285 times after the acknowledgement (`late-old-declaration-frees-reads-helper.py`).
The fix is back for a read that was admitted without a declaration.
