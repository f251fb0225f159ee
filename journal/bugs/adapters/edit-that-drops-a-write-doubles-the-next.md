# An edit that takes one write away makes the next one again

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** Silent double write, in plain use.

**Promise.** Each intended write goes out once. "After an edit of the state, a node's equal writes get their first answers" (agents.md).

**Trigger.** A node orders tea and milk, and waits. A person removes tea and resumes.

**Seen.** In every run on 09e4ef39, and the control passes. Both languages order milk twice, with no error. It is near the known retry-shifts-keys, but the program does not vary by itself.

**SDKs of 879eaaa3.** They have it too, for every edit. The parent of 8cbbb217 refused it with KEY_REUSED.

**Cause.** Milk moves to tea's place, gets KEY_REUSED, and `is_edited` sends it under `digest(key, request)`. That its equal was made at another place is never looked for. A subgraph that begins anew (7d96cbdd) has the same code.

**Fix.** After an edit, a write that gets `KEY_REUSED` tries the step's other places in order, until one has its equal or is free. Equal writes never take one place.

**Cost.** A changed write costs one refused request for each earlier write of its step that has not been matched yet.

**Test.** `test/cases/adapters/edit-that-drops-a-write-doubles-the-next.py`.
