# Fixes that broke working use

**Problem.** Release 0.6.0 had about 200 reproduced bugs, and many were fixed side by side, one cause at a time. Each fix passed its own script and the existing tests.
New testers then read each group of fixes and ran the same programs on 0.6.0 too. They found more than sixty regressions, in every part that had changed.

**What they had in common.**

| pattern | examples |
|---|---|
| A new mechanism for a hang gave a wrong answer | [Revokes that a node kept](bugs/archive/no-revoke-while-store-is-down.md) cut newer epochs. [A vouch that accepted a loss](bugs/replication/lost-node-and-lost-disk-have-no-way-out.md) left roots that could not be revoked |
| A changed key, name or digest met the old one | [River's digest of arguments](bugs/postgres-and-river/plugin-makes-repeated-insert-act-twice.md) cancelled jobs that another release had begun |
| A limit on a wait was moved | [A hold that lasted until the last kept cut](bugs/archive/new-revokes-prolong-wait-for-down-shard.md) could be prolonged for ever, and its bound brought part of the first bug back |
| An input was hidden but stayed stored | [A person's answer that a retry did not see](bugs/adapters/answer-that-retry-hid-approves-next-question.md) approved a later question |
| A new refusal met a valid use | [A mask for tokens](bugs/operating/plain-name-is-taken-for-token.md) took host names |
| A new rule began before its remedy existed | [Jobs were no longer polled](bugs/proxy/upgrade-strands-allowed-job.md) before the cluster's version allowed the flag for them |
| A retry's intent was guessed from its input | [A job's retry resumed its thread's turn](bugs/adapters/retried-job-repeats-agent.md), so polls got old answers and streams got nothing. It was undone |
| A refusal went by the clock | [A new delegate was taken for a renamed one](bugs/adapters/renamed-delegate-restarts-subgraph.md) after 10 s, also beside a slow sibling. It was undone |
| A mask hid what a program must read back | [A resolver was asked about a blotted path](bugs/proxy/resolver-gets-blotted-operation.md), and a certificate missed an effect |
| Silence was taken for a stop | [A rehearsed cluster](bugs/archive/rehearsal-claims-silent-original.md) ended its original |

**What worked.** Where the new bug was worse than the old one, the fix was undone, and the tester's script stayed as a guard for the next attempt.
Nearly every regression came from reading a change and then running one small program on both releases. Loads with random faults found almost none.

**What did not.** The second set of fixes to the adapters left eight more regressions: each rule that numbers a graph or a hook by its place met another shape of program.
That mechanism was past its third fix, so [one design](slots-for-subgraphs.md) has replaced those rules.
