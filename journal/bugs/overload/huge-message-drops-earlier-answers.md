# A huge message ended its stream before earlier calls were answered

Status: fixed.

**Found by** a tester of [the fix that gave such a message its reason](huge-grpc-message-has-no-reason.md). A `Commit` on a stream was followed by a length of 33 MiB.
Of 20 streams, 16 ended with `TOO_LARGE` and no answer, and each of those commits had happened. 0.4.0 drops the answers too.

**Cause.** The connection's reader wrote the status while the handler still had answers to send. Before that fix, grpc-go did the same.

**Fix.** For any message but a stream's first, the meter sets the length to 0. The handler gets `TOO_LARGE` in place of that empty message, answers its calls, and ends the stream itself.
It asks for no further message, so grpc-go never reads the rest. The length's first byte decides, since the others may come in a later packet.

**Cost.** A prefix is read a byte at a time. It was not measured.

**Tests.** `TestEarlierCallsAreAnsweredBeforeAHugeMessageEndsTheirStream` and `TestGRPCSeesNoLaterHugeLengthHoweverItIsSplit`.
