# One stream of events held a suspension for good

Status: fixed.

**Found by** a tester of the proxy. `suspend --all` still waited after 85 s, at a service whose reads have no effects.

**Cause.** The sink left a live holder's read to that holder, and a holder cuts a read off only at a fence.

**Fix.** A suspension passes over the permit of a declared read once it is 6 s old, and the stream flows on. The declaration makes that safe at any age.

**What failed.** The first fix ended that permit, which [lost a slow read's answer](suspension-loses-reads-answer.md).

**Rejected.** Cutting every stream at a suspension would leave the permits of writes open.

**Test.** [The case](../../../test/cases/proxy/subscription-holds-suspension.py), and `TestASuspensionDoesNotWaitForADeclaredRead`.
