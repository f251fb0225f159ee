# An edited node's changed writes need a quadratic number of requests

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters, in Python and TypeScript. A node sent 40 letters and waited, and an edit changed their text. The resumption made 1,640 requests for its 40 writes. With 150 letters it had sent about 35 after 20 s. Each write is still made once, so this breaks no promise of safety, but a node that writes in bulk all but hangs.

**Cause.** `Places.search` has each changed write try every place of the earlier attempt, one request after the other, before it reaches a free one.

The resumption makes 40 requests with the SDKs of 0.6.0, and 80 with those of 362edbf0.

**Why it stays.** A key comes from a place, so only a request to each place tells whether it holds an equal write. A fix needs a stored record of the earlier attempt's requests, which has not been tried. Undoing the search would bring back [a silent double write](edit-that-drops-a-write-doubles-the-next.md).

**Test.** [The case](../../../test/cases/adapters/edited-nodes-writes-take-quadratic-time.py).
