# `protectedFetch` ignored its signal once the answer had begun

Status: fixed.

**Found by** a tester of the clients, whose agent aborted a stream at 4 s and read it to its end at 12 s.

**Cause.** The signal reached `fetch` only through a `Request` of ours. Node links the two weakly, so a garbage collection cut the link.

**Fix.** Each `fetch`, also after a redirect, gets the caller's own signal. It costs nothing.

**Test.** "An abort ends an answer that has begun, also after a garbage collection" in sdk/typescript/test/protected.test.ts.
