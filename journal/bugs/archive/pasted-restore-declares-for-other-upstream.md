# A restore's printed commands declare one API's behavior of another

Status: fixed.

**Found by** a tester of the operator's tools. A proxy had been moved to a second API, whose 202 was declared final and whose resolver's URL had a query. After a restore, the printed commands were pasted unchanged. The `service set` was a comment, since it had a hidden part, and the `service declare` after it ran. The proxy then called the description's API, and a revoke was acknowledged after that API's 202, of which nobody had declared anything. The restore does say to check each command. But it keeps declarations back so that no upstream inherits another's, and nothing says that the second line depends on the first.

**Cause.** `writeCommand` in internal/cli/restore.go makes a comment of each line by itself. A query, or a long word in a path, is enough for that.

Release 0.6.0 has it too.

**Fix.** A service's `declare` is a comment too if its `set` is one, and says to run that first. The same holds for the trusts after one that is a comment, since their order decides an identity's name.

**Test.** [The case](../../../test/cases/archive/pasted-restore-declares-for-other-upstream.py).
