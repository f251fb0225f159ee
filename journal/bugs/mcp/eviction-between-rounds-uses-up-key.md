# A process was evicted between two rounds of a call

Status: fixed.

Found by a tester of the connectors. At `--max-processes`, a server that had answered `input_required` was ended although another was idle. Its `requestState` was good only in that process, so the call's key could never succeed.

**Cause.** A process with no request under way counted as idle.

**Fix.** A process is not evicted while a live carrier's next round is due, for up to `--timeout`. For an hour after it has asked, it is the last choice.
At first it was only the last choice, for fear that silent agents would lock other roots out. But one slow call can hold a process for just as long.

**Cost.** Meanwhile another root that finds no room gets `UNAVAILABLE`.

**Tests.** eviction-between-rounds-uses-up-key.py and only-process-is-evicted-between-rounds.py, in test/cases/connectors.
