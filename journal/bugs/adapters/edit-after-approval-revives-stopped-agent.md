# In Python, an edit after an approval revives a stopped agent and repeats the node's writes

Status: fixed.

Found by a tester of the fixes to the adapters, as a result of earlier fixes. The agent got a second carrier and ordered after its acknowledged stop, and a ticket was filed twice.

**Cause.** LangGraph gives an empty result to a task that has only stored a resume value. The adapter took its step to be over, and gave it new names.

**Fix.** The adapter [reads the checkpoint's stored writes](fork-skips-write-of-node-without-result.md). A task's error and interrupts cannot tell, since they may stay after it has ended.

**Cost.** Python reads each checkpoint twice before a graph begins.

**Test.** `test/cases/adapters/edit-after-approval-revives-stopped-agent.py`.
