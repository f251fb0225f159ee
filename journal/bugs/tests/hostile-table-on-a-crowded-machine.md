# The hostile table failed on a crowded machine

Status: fixed in part.

Found by CI. A revoke whose agent stalls took 2.2 s, against 1.0 s for the agent that waits, and the limit is 1 s more. An earlier run, at a load of over 200, had three such cells.

**Cause.** Not proved. All integration packages were starting and building at that moment, and even the agent that waits took a second.
The first guess was that only the stalling agent's answer is large, but a second reader saw that both get 6 MiB. More likely, one event loop finishes several such reads unevenly, while all are timed from one instant.
That reader found no fault in the TypeScript guard, which settles before it answers. A holder that does wait for its agent is late by the test's whole patience.

**Done.** `make integration` runs the tests that compare times first, by themselves. Their limits, cells and timing are unchanged, but they no longer have the other packages' load beside them.

**Open.** The comparison still goes by the clock, so it can fail on a busy machine. Going by order alone would be weaker: the table already checks that the revoke is acknowledged while the agent still stalls, and only the comparison catches a holder that waits for its agent for a few seconds.
