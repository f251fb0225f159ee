# A clean stop of the gateway lost the outcomes of finished tasks

Status: fixed.

Found by a tester of the MCP gateway. An agent read a task's result, and the gateway was restarted within 10 s. The ledger had no row, and the revoke waited for a person.

**Cause.** Only the resolver settled a task, and it comes after 10 s of silence. By then the server's process was gone.

**Fix.** The gateway settles a task before it shows its agent the end. At a stop it settles its processes' tasks that have ended, and the command waits up to `--timeout` for those that work.

**A failed attempt.** The first version listed the permits with `OpenAttempts`, and nothing settled. That list spells a guard's permit so that `Settle` refuses it. `VoidableAttempts` asks for the resolver's spelling.

**Cost.** One more call to the sink in the poll that sees the end, and a stop that can take `--timeout`.

**Tests.** `TestTasks`: "one is settled before its agent reads its end", and "a gateway that stops settles its processes' own".
