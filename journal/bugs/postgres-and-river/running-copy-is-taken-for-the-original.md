# A running copy of PostgreSQL was taken for the original

Status: fixed.

Found by reading the guide's caveat, and shown with a base backup that was started with no promotion. A resolver on the copy voided an attempt, the revoke was acknowledged, and the original then committed it.
A staging system made from last night's snapshot, with the service's key, would do that to every attempt that a revoke waits for.

**Cause.** A server was known by its system identifier and timeline. A copy has both, as the server itself has after a crash.

**Fix.** A copy lacks what was written since it was taken, and a server that has crashed does not. Each run of a server has a row in `rootfence.attempts_v1`, whose time a process raises before it admits attempts.
That mark is in the private part of the void scope, and an attempt commits or is voided only where the row has reached it. A copy is another run, so it never raises the original's row.
If the server refuses the mark, the attempt is not begun. [A late mark](pgbouncer-queue-fails-marked-effects.md) pins it to the run.

**Cost.** Up to ten small commits a second for each busy process, for which its new effects wait, and one read for each effect, in the message of its `BEGIN`.
While the database is silent, a replay waits up to 12 s. Resolvers of release 0.4.0 leave the new attempts to an upgraded one.

**Test.** `TestARunningCopyDoesNotSpeakForTheOriginal`, in test/integration/postgres.

## An attempt that was open when the copy was taken

The copy has that attempt's mark, so it still voided it. A mark now has the address and port at which its run took the session.
A later run commits or voids the attempt only at that address, where it cannot listen while the first one does.

**Cost.** A server that restarts at another address, as a pod does, counts as a failover: an attempt that was open then, and has no row, needs a person unless its holder knows that it rolled back.

**Test.** `TestACopyAtAnotherAddressDoesNotSpeakForAnAttemptThatWasOpenWhenItWasTaken`.

## What stays open

A tester of the guards found the reverse. A server that has two addresses restarts, and a process that connects at the other one cannot void a dead holder's attempt.
The revoke waits until a process connects at the holder's address, as the log now says, or for a person.
Comparing `listen_addresses` instead was not built: it is `*` on most servers and on their copies, which would then void again.

Two machines can have one address: on loopback, on a Unix socket, or in networks of their own. Such a copy still voids an attempt that was open when it was taken, or was admitted within the 0.1 s that one mark serves.
So does a copy of a running machine's memory, which is the same run.

[A later design](../../a-restart-or-a-copy.md) closed both the copy at the same address and the restart with two addresses.

Take a server that crashes with an attempt open, and whose disk starts on another machine. Take another that runs on, cut off from the resolver, while a snapshot from that moment starts on that same machine.
The new process has the same bytes and the same surroundings in both. A resolver must void in the first case, and must not in the second.
The first verdict drew from this that nothing could be done. It holds only for those attempts.

Voiding only in the attempt's own run would refuse both. Every crash of the database would then hold revokes for a person, which `TestARestartedServerStillVoidsItsAttempts` and the load test forbid.
