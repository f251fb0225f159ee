# A new workflow got the carrier of a finished one with the same id

Status: fixed.

A tester of the Temporal interceptors used a workflow id twice. If the first run had been rebound, the second acted after its own root's revoke. If the parent had been rebound, the second was dead from its start.

**Cause.** A carrier's name was the workflow id alone. An earlier patch gave a suffix only to a child whose first carrier had already ended.

**Fix.** Each start has a name of its own: the id, a space and a suffix. A child's suffix is its parent's run and a count, and a client's is random. The earlier patch is gone.

A random name for every call would let repeated signal-with-starts fill the manifest. So the client first describes the workflow, and starts that will meet an existing run share one spare carrier.
If that run closes in between, the new one uses the spare. A name from the last run's id alone would not do, since Temporal forgets closed runs.

**Cost.** One more call to Temporal for each start, and one spare carrier for each run that is started again. Operators find a carrier by the start of its name.
The first repeated start of a run needs a new name, so it is refused under a suspension or with a full manifest.

**Tests.** The scenarios `new start`, `reused id` and `client`, in test/integration/temporal.
