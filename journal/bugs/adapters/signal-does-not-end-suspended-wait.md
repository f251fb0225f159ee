# A signal did not end an agent's wait for a suspension at its start

Status: fixed.

Found by a tester of the adapters. The run still waited 18 s after its signal.

**Cause.** The spawn of an agent's carrier had no signal.

**Fix.** An agent's carrier takes the signal of the framework's call, and so do its descendants. The OpenAI SDK gives no hook that signal, so the adapter gets it from its wrapper of `Runner.run`.

**Cost.** None.

**Test.** `test/cases/adapters/signal-does-not-end-suspended-wait.py`.
