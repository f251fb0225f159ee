# A stream that answers a POST without a token holds a suspension without end

Status: fixed.

**Found by** a tester of the proxy. In observe mode, a POST was answered with 200 and an endless stream of events, as a subscription is. `suspend --all` stayed pending, and in another run `suspend --service` did so for 88 s. There is no permit to settle or abandon, and the message names neither the request nor its proxy. The call was declared to have no effects, which changed nothing. So one caller without a token can keep a suspension from ever succeeding.

**Cause.** `passUnfenced` counted a request as ended at the start of its answer only if its method was a read. It looked at no declaration, the timeout ended when the answer began, and a suspension did not break the answer off.

Release 0.6.0 does not have it: the suspension succeeds in 2 s.

**Fix.** A call that is declared to have no effects counts as a read. Any other write's answer may last for the proxy's timeout, and is then broken off once requests without a token no longer pass.

**Rejected.** The start of a stream does not show that a write has ended, since an API may report its progress that way.

**Cost.** An undeclared stream holds a suspension until it is as old as the timeout, which is 10 minutes by default. The end of observe mode breaks off such an old stream too, which 0.6.0 did not. The write then counts as timed out, and [may still land](unfenced-call-outlasts-suspension.md). The answer of `PassUnfenced` has a new field.

**Test.** [The case](../../../test/cases/proxy/unfenced-post-stream-holds-suspension.py), and [one without the declaration](../../../test/cases/proxy/undeclared-unfenced-stream-holds-suspension.py).
