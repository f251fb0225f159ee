# A helper that starts after a read's error outlasts the revoke

Status: open.

This remains of [a failed read's bug](failed-read-starts-helper.md). Under `--reads-have-no-effects`, a server answers a read with -32603, works on, and starts a helper. If a rebound sibling keeps the process alive, the helper acts after the acknowledgement.

**Cause.** The declaration ends the read's permit, and its spare ends with it.

**An attempt, which was undone.** The spare was kept until the process ended, which [made every read of a missing file hold a revoke](missing-resource-holds-revoke.md). The answer does not tell the two apart.

**Test.** test/cases/connectors/read-answered-with-error-starts-helper.py, which is expected to fail.
