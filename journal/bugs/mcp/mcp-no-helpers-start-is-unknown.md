# A gateway with `--no-helpers` got an unknown row for helper processes

Status: fixed.

Found by a tester of [the hold for a start](mcp-read-starts-uncovered-worker.md). The gateway was killed while it started a root's process for a call with no effects. The revoke waited for its restart, and the certificate was indeterminate.

**Cause.** A start got its hold although the owner had ruled helpers out.

**Fix.** With `--no-helpers` it gets none.

**Cost.** If that word is false, a worker that such a call starts is not waited for.

**Test.** `TestAStartIsCoveredWhateverItIsFor`, in guard/mcpguard.
