# A gRPC message of over 32 MiB is refused with no reason

Status: fixed.

**Found by** a tester of the cluster under load. The status is `RESOURCE_EXHAUSTED`, with both sizes in its text, and no `TOO_LARGE`.

**Cause.** grpc-go writes that status itself, as soon as it has read the message's length. No handler, interceptor or codec runs first, and a trailer that is set beforehand cannot be taken back.

**Rejected.** A higher limit only moves the edge, and lets any caller make a node hold that much.
The connection's meter could set the length to 0 and mark the call, but grpc-go would take the rest for a second message, and end the call as `INTERNAL`.

**Fix.** The meter sees each byte before grpc-go does, and now follows the messages' lengths. A handler that asks for a huge message gets `TOO_LARGE`.
If it is waiting already for its first message, the meter writes that status first. It does so through a method that grpc-go exports but does not document. If a release drops that, the old status goes out again.

**Cost.** A few steps and two uncontended locks for each message. It was not measured.

**Tests.** `TestAHugeMessageIsRefusedWithItsReason`, `TestAHandlerThatWaitsAlreadyIsEndedWithTheReason` and `TestOnlyAMessagesOwnLengthIsTakenForHuge`.
