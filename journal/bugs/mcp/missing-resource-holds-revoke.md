# A read of a missing file held a revoke

Status: fixed.

Found by a tester of the gateway's fixes. Under `--reads-have-no-effects`, a server of the official SDK answered a read of a missing file with -32603. With `--shared-process` the revoke then waited for a person. Otherwise a stop waited for a sibling's call, and a suspension killed the process with the siblings' state. No release had this bug.

**Cause.** [The fix for a failed read's helpers](failed-read-starts-helper.md) kept the spare until the process ended, after any error that lets a server work on. That is the commonest error of a read.

**Fix.** That part was undone. Only a read with no answer keeps its spare so long.

**Cost.** [A helper that starts after the error](read-answered-with-error-starts-helper.md) is missed, as in 0.6.0.

**Test.** test/cases/connectors/missing-resource-holds-revoke.py.
