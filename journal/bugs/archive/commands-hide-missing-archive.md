# Commands blamed a timeout when the archive lacked a root

Status: fixed.

**Found by** a tester of the operator's tools. The API said that the archive lacked an object. `certificate` and `ledger export` said only that the call had timed out.

**Cause.** The Go client retries until its deadline. If that fell within an attempt, it dropped the earlier attempts' error.

**Fix.** Such an error also has the message of the attempt before, if that was `UNAVAILABLE`. Its reason is the same, and it costs nothing.

**Test.** `TestACallThatEndsInAnAttemptSaysWhyTheOneBeforeFailed`.
