# A late declaration lets a failed read's helper outlast the revoke

Status: open.

Found by a tester of the gateway's fixes. A read timed out, and the owner then declared `--reads-have-no-effects`. The read's later helper wrote about 290 times in the 3 s after the acknowledgement. Release 0.6.0 does this too.

**Cause.** [The fix for a failed read's helpers](failed-read-starts-helper.md) reads the declaration at admission. `outlastCall` sees only that the read's permit has ended, and not that a declaration ended it.

**No fix was tried.** The spare must learn how the permit ended.

**Test.** test/cases/connectors/late-declaration-frees-reads-helper.py, which is expected to fail.
