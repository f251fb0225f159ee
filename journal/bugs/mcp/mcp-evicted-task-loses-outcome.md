# A full gateway killed a revoked root's running task

Status: fixed.

Found by reading the gateway. At `--max-processes`, a process whose root was revoked made room even with a task at work. Its outcome was lost, and the revoke then needed a person.

**Cause and fix.** Such a process ranked below a busy one. It now counts as busy, and the newcomer gets `UNAVAILABLE`.

**Cost.** A task that never ends keeps its place until a person settles its permit.

**Test.** `TestProcesses` ("a root is told that it has lost its own"). The case of "an open permit does not hold one" that expected the kill is gone.
