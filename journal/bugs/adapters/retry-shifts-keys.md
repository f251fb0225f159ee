# A retry that leaves out or reorders writes skips one, doubles one, or fails

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

It was a known issue, which a tester of the adapters reproduced. One job skipped an order, one failed for good, and one doubled an order and reported success.

**Cause.** A derived key goes only by a write's place.

**Fix.** The first `KEY_REUSED` ends the step's writes, and fails a job even if the error is caught. That alone still doubled the order, since the job sent its writes side by side. Sending a retry's writes one at a time [made right jobs time out](suspension-makes-parallel-writes-time-out.md), so only an agent that begins anew does that.
The tests `jobs.test.ts` and `test_jobs.py` show both.

**At that time:** The skip and the failures remain. The SDK sees the same calls from a job that saves its progress and repeats its first write, and from one that saves it and sends an equal second write. The first needs a replay and the second a new effect, so no rule serves both.
Likewise a different write at a used place may be a new one, or the old one with a new timestamp. Any other retry can still double a write that it sends side by side with a refused one.
Nor can the skip become a refusal. A job that writes, saves its data, fails and then runs from its start is right, and its retry makes the same calls as the job that skips. Only the meaning of the saved data differs.

**Cost.** In a job, an agent's writes with derived keys overlap only [after its first new one](retried-agents-writes-wait-in-turn.md).

**Test.** `test/cases/adapters/retry-shifts-keys.py`.
