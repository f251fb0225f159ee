# The gateway could not read every event stream

Status: fixed.

A tester who followed the guides found that CR line ends, or a byte-order mark, made a finished call `OUTCOME_UNKNOWN`. The standard allows both.

**Cause.** Lines ended only at a line feed. **Fix.** All three line ends are read, a leading mark is dropped, also before JSON, and the gateway asks for no encoding. **Cost.** None.

**Test.** `TestEveryLineEndOfAnEventStreamIsRead`.
