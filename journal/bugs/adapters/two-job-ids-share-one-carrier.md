# Two jobs with different ids could get one carrier

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

Found by a tester of the adapters. Two of some nine million order numbers gave one name, and the second job got `KEY_REUSED`.

**Cause.** A name has 48 bits of its digest.

**Fix.** A run, tool call or job remembers the ids that it has added, and gives the second of such a pair a longer name. Longer names for all were rejected: keys hash the whole path, so a retry across the upgrade would repeat every job's effects.

**At that time:** A resumed run does not remember the ids of its earlier part. `job-ids-collide-across-resumption.py` shows that.

**Cost.** Each `jobId` takes memory until its adder ends.

**Test.** `test/cases/adapters/two-job-ids-share-one-carrier.py`.
