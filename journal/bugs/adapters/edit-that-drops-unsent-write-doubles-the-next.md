# An edit that drops a write which the API turned away doubles the next write

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A node ordered two items and waited. The API had answered the first with 429. A person took that item out of the state and resumed the thread, and the second item was ordered again under another key. Both languages do this. The guide promises that after an edit a node's equal writes get their first answers.

**Cause.** `Places.search` tries a write's own place first, and takes a free place as proof that no equal write exists. The 429 left the first place free, so the second write, which is now first, acted there and never looked at its old place.

The SDKs of 0.6.0 double the write too, as they did after every edit.

**Why it stays.** The only way to ask whether a place holds an equal write is to send the write there, which acts if the place is free. Three other rules were considered, and none was built.

- A key from a write's content and its count among equal writes would need no search. But the first attempt cannot know that an edit will come, so every write of a node would need such a key. A plain retry would then silently repeat each write with a timestamp, which now gets `KEY_REUSED`.
- If the next write took the place that the API had turned away, no gap would be left. But a plain retry would then get `KEY_REUSED` for its first write.
- A stored list of each attempt's requests and places would serve, and would end [the quadratic search](edited-nodes-writes-take-quadratic-time.md) too. It must be saved before each write, and an edited node's jobs have no checkpointer to save it in.

**Test.** [The case](../../../test/cases/adapters/edit-that-drops-unsent-write-doubles-the-next.py).
