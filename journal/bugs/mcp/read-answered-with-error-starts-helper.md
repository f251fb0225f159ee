# A helper that starts after a read's error outlasts the revoke

Status: assumed.

This remains of [a failed read's bug](failed-read-starts-helper.md). Under `--reads-have-no-effects`, a server answers a read with -32603, works on, and starts a helper. If a rebound sibling keeps the process alive, the helper acts after the acknowledgement.

**Cause.** The declaration ends the read's permit, and its spare ends with it.

**An attempt, which was undone.** The spare was kept until the process ended, which [made every read of a missing file hold a revoke](missing-resource-holds-revoke.md). The answer does not tell the two apart.

**Fix.** The spare stays open until the carrier's next fence, which looks for helpers. If there are none, the spare ends and nothing is killed.

**Cost.** A carrier with such a read has one open permit. If its gateway is lost, that needs the lock file or a person. At a shared process, its revoke also waits for helpers that other roots have started since.

**Still open.** A helper that starts after that look is missed, if a rebound sibling or a resume keeps the process alive. Only the end of the process would rule that out, and the guide promises that a sibling's failed call does not end it.

**Test.** test/cases/connectors/read-answered-with-error-starts-helper.py. What is open has failed-read-starts-helper-after-revoke.py.

**Later.** [A declared read is believed](../../declared-reads-are-believed.md) to start no helper, and gets no spare.
