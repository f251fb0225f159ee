# An edited node's write waits for the answer to another, even at another service

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A person edited a waiting node's state. The node, which had never written, then sent two writes side by side to two services. The first was a call that waits for an approval, and the second was the ticket that asks for it. The ticket was not sent until the first call had been answered, so that call failed. Both languages do this. The guide says only of a job's retry that writes go one at a time. Any slow first write delays the others in the same way.

**Cause.** Since 00d7f2ee, `_keyed` in `_work.py` and `#keyed` in `work.ts` make each write of an edited step wait for the one before it. The turn belongs to the whole `Order`, although keys are numbered for each service, so a write to one service cannot move a write to another. Two writes to one service wait too, even if no earlier attempt wrote.

It is new since 0.6.0, whose SDKs send both at once.

**Fix.** An edited step's writes take turns only with those to the same service. An agent's writes in a job keep one turn for all services, since one refusal must stop them all.

**At that time:** Writes to one service still wait for each other until one is new. Before the first answer, the SDK cannot tell whether an earlier attempt wrote. Sending them at once would bring back [a silent double write](edited-nodes-parallel-writes-double.md), which is worse.

**Test.** [The case](../../../test/cases/adapters/edited-nodes-write-waits-for-other-service.py). `edited-nodes-writes-to-one-service-wait.py` shows what is open.
