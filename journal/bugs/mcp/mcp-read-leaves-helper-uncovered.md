# A helper relied on the permit of a read, which a declaration ended

Status: fixed.

A tester of the clients had one carrier begin a slow read at a stdio server, and call a tool that left a helper. With the gateway paused, the revoke was acknowledged, and the helper wrote on.

**Cause.** The helpers' permit was opened only after the carrier's last call, and another call's permit stood in until then. The sink ends a declared read's permit once its holder is silent, and a later `--no-effects` ends any call's.

**Fix.** Every call that holds a revoke looks for helpers before its permit ends, as at a shared process. If it can get no permit for them, it waits for the carrier's other calls before the process is killed, since the helpers may be only theirs.

**Cost.** A carrier whose parallel calls each run a program may get a `helper processes` row, as parallel carriers already did.

**Test.** `TestHelpersAndFences` ("another call's permit does not cover a helper"), in guard/mcpguard.
