# A retried node's subgraph returned the answer that the node had refused

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The subgraph never ran again, and the retries ran out.

**Cause.** Each attempt's subgraphs got the first attempt's checkpoints, also if those had reached their end.

**Fix.** A subgraph resumes only if it failed in the last attempt and has an equal input. Any other begins anew, under its first names, so a stopped agent stays stopped and its nodes keep their keys. A write that then differs goes out [as after an edit](corrected-state-cannot-write.md).

**Cost.** An agent that begins anew asks its model again, as in 0.6.0.

**Test.** `test/cases/adapters/retried-node-gets-subgraphs-old-answer.py` and `retried-subgraph-cannot-write.py`.
