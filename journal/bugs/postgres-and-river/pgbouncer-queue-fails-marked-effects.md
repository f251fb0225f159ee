# The mark failed effects behind a busy PgBouncer

Status: fixed.

**Found by** a tester of the adapters. Behind a backlog of over 12 s, 47 of 80 charges failed. With a role limit of 3 connections and a pool of 2, 22 of 60 did.

**Cause.** [An attempt with no new mark](running-copy-is-taken-for-the-original.md) was not begun, and the mark queued in the pooler like any transaction. It also had a connection of its own.

**Fix.** Marks use the resolver's connections. [Behind a pooler](pg-hang-and-restart-needs-person.md), an attempt whose mark is not written within 2 s is pinned to the server's run: it commits, or is voided, only until that server restarts. A copy is another run.
Going on with the last mark would let a copy void the attempt. Waiting for the mark would double each effect's time in the queue, and hold replays as long.

**Cost.** Behind such a backlog, an effect or a replay waits up to 2 s more. If the server restarts while a pinned attempt is open, and its holder has died or its `COMMIT` is lost, the permit needs a person.
A mark that meets the resolver at work opens a second of the four reserved connections.

**Test.** `TestAnAttemptWhoseMarkIsLateActsAndOnlyItsOwnRunVoidsIt` in test/integration/postgres.
