# The hostile table failed on a crowded machine

Found by CI. A revoke whose agent stalls took 2.2 s, against 1.0 s for the agent that waits, and the limit is 1 s more. An earlier run, at a load of over 200, had three such cells.

**Cause, by reading.** The test takes the two cells to share the machine's load. But the stalling agent's answer is large, so its holder needs more CPU, and all integration packages were starting and building at that moment.
A holder that really waits for its agent is late by the test's whole patience, as the planted fault `waits-for-the-agent` shows.

**Fix.** `make integration` runs the tests that compare times first, by themselves. Their limits, cells and timing are unchanged.

**Cost.** The stage takes a few minutes longer. The comparison still goes by the clock, so it can fail on a machine that is busy with other work.
