# A broken gRPC message ends its stream before earlier calls are answered

**Found by** a tester of the streams. A `Commit` was followed by a message that was cut short, or had the compression flag and no encoding. The commit happened, and got no answer.

**Cause.** grpc-go writes the stream's status itself on such an error, while answers are still owed. [The fix for huge messages](huge-message-drops-earlier-answers.md) hides only lengths from it.

**Open, and not tried.** It takes a faulty client, and the status has no reason, so it does not say that nothing happened. A retry with the same key replays.

**Test.** test/cases/authority/broken-message-drops-earlier-answers.py.
