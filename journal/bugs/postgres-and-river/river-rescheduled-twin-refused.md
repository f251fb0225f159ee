# A repeated River insert was refused if only one of the two was scheduled

Status: fixed.

A tester of the clients saw it in the code. The second insert got `KEY_REUSED`, though twins are promised whenever they are scheduled for.

**Cause.** A scheduled job's carrier has the kind `callback`, and another's `job`. The authority refuses one name with two kinds.

**Fix.** After that refusal the insert finds the refused jobs by halving, and asks for each with the other kind. It costs further spawns only then.

**Test.** `TestARepeatedInsertIsATwinWheneverItIsScheduledFor`, in test/integration/river.
