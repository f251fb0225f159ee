# A resumed task gets the saved result of another call if its caller had been retried

Status: open.

**Found by** a reader of the adapters' cases, in Python and TypeScript. A caller in LangGraph's functional API called a task twice, failed, and was retried. Its third call of that task then waited for a person. The resumption returned the result of an earlier call, and dropped the person's answer. No write was repeated.

**Cause.** LangGraph goes on counting calls in a retry, and counts from the start in a resumption. So the resumed third call has the id of the retry's first, whose result is saved. In Python the same program gives the same wrong result without the adapter.

**No fix has been built.** The adapter names tasks for their keys, and leaves LangGraph's ids alone. [Resetting the count](retried-entrypoint-doubles-write.md) would hand a retry its tasks' saved results.

**Test.** [The case](../../../test/cases/adapters/retried-callers-task-waits-and-resumes.py). It had been changed to wait in a task of another name, which avoids the bug. That form is now `retried-callers-other-task-resumes.py`.
