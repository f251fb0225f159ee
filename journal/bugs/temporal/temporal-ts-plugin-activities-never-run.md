# A TypeScript worker never ran the activities of a later plugin

Status: fixed.

A tester of the Temporal interceptors listed the fence before a plugin that gave the worker its activities. The worker took no activity task.

**Cause.** The fence registers local activities of its own, and turned off polling if it saw no others. It decided before later plugins had run.

**Fix.** It adds a last step to the worker's own list of plugins, which decides.

**Cost.** None. **Test.** The scenario `client` of `TestTypeScript`, in test/integration/temporal.
