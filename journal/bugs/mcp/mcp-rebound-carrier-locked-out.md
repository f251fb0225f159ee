# A revoke locked a rebound carrier out of a stdio server

Status: fixed in part.

Found by a tester of the gateway. A carrier had left a helper, and its rebound sibling had a long task. The revoke stayed pending, and the sibling's calls got `UNAVAILABLE`.

**Cause.** A process belongs to its carriers' birth root. To end the helper, the gateway must end the process, and it first waits for every task there.

**Fix.** A process that is ending leaves the table, and the root's next call starts another. The carrier is told once that its state is lost, and its task can still be asked about in the old process.
Both count against `--max-processes`. `TestHelpersAndFences` ("a rebound carrier goes on while its process ends") shows it.

**Open.** The revoke still waits for the sibling's task, as test/cases/mcp-temporal/mcp-rebound-task-holds-revoke.py shows.
The revoked carrier's helper and the live task share one process, and only its end proves that no helper is left. So the wait protects a promise. These were weighed, and none was built.

| way | against |
|---|---|
| Kill the process at once | The rebound carrier loses its task, whose permit then needs a person |
| Kill only the helpers | The server may start them again, after the acknowledgement. Some may be the task's |
| Send each call to the process of the root that admitted it | A permit does not name that root, and every rebind would lose the carrier's state, also with no helper |
