# A task's id that was given out again showed a sibling's result

**Found by** a tester of the gateway. A stdio server gave a finished task's id to another carrier's task. The first carrier's handle then gave that result, of a tool that its scope forbids.

**Cause.** The gateway compared only the roots of the two tasks.

**Fix.** It compares their handles too, and answers `NOT_FOUND` for the earlier one.

**Cost.** A server that answers two calls with one task can be asked only by the later handle.

**What is left.** The gateway learns of the reuse from the later call's answer. It misses one whose answer is still on its way, or came through another gateway in the same session.
The resolver still asks a process by the id alone.

**Test.** `TestTasks/a_process_gives_its_id_out_again` in guard/mcpguard.

test/cases/mcp-temporal/mcp-late-reused-id-gives-siblings-result.py shows what is left.
