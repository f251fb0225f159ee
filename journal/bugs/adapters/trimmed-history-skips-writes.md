# An AI SDK agent that trimmed its history skipped its later writes

Status: fixed.

Found by a tester of the adapters. Of eight equal orders the API got three.

**Cause.** Turns were told apart by the number of results in the trimmed messages.

**Fix.** The adapter counts in its own `prepareStep`, from the call's first messages and its responses. A call that brings an approval also has that approval's id in its keys.

**Cost.** None.

**Test.** `test/cases/adapters/trimmed-history-skips-writes.py`.
