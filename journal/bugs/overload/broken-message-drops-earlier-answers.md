# A broken gRPC message ended its stream before earlier calls were answered

Status: fixed.

**Found by** a tester of the streams. A `Commit` was followed by a message that was cut short, or had the compression flag and no encoding. The commit happened, and got no answer.

**Cause.** grpc-go writes the stream's status itself on such an error, while answers are still owed. [The fix for huge messages](huge-message-drops-earlier-answers.md) hides only lengths from it.

A message in gzip was also refused with no reason, since grpc-go ends a call whose encoding it lacks before any handler runs.

**Fix.** A stream's handler reads its messages from grpc-go's transport itself, so it gets `INVALID`, answers its calls, and then ends the stream.
It uses two methods that grpc-go exports but does not document. If a release drops them, the old way is used, and the test fails.
The meter refuses the compression flag as it does a huge length, and a call that announces gzip now gets that far.

**Rejected.** The meter cannot hide a cut, since it would have to make up the missing bytes.

**Cost.** None is known, and it was not measured. Two refusals still come from grpc-go with no reason, before anything has happened:
an encoding other than gzip, and a message that is cut short in a call that takes only one.

**Test.** `TestABrokenMessageIsRefusedWithAReasonAfterEarlierAnswers`.
