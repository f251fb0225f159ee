# A process was evicted between two rounds of a call

Status: fixed in part.

Found by a tester of the connectors. At `--max-processes`, a server that had answered `input_required` was ended although another was idle. Its `requestState` was good only in that process, so the call's key could never succeed.

**Cause.** A process with no request under way counted as idle.

**Fix.** For an hour after it has asked for input, a process is the last choice for an eviction.

**Cost.** If every other process is busy or has asked too, it is still evicted. To refuse instead would let silent agents lock all other roots out. That case stays open.

**Test.** test/cases/connectors/eviction-between-rounds-uses-up-key.py. What is open has only-process-is-evicted-between-rounds.py.
