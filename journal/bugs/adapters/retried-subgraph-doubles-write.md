# A subgraph's retry repeated the writes of its finished nodes

Status: fixed.

Found by a tester of the adapters. In both languages the first node's order arrived twice.

**Cause.** The retried subgraph got a new namespace, and found no checkpoint.

**Fix.** It has [the same fix as the revived agent](retry-policy-revives-stopped-agent.md), and resumes.

**Cost.** None.

**Test.** `test/cases/adapters/retried-subgraph-doubles-write.py`.
