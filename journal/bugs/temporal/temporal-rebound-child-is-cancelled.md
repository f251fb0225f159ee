# The sweeper cancelled a rebound child, through its parent

Status: fixed.

A tester of the Temporal interceptors rebound a child that had Temporal's default options, and revoked its parent. The child was certified `rebound`, and ended as cancelled. Our tests had rebound only abandoned children.

**Cause.** Temporal passes a parent's cancellation to its children, and ends them when the parent closes.

**Fix.** The sweeper's cancellation has a reason, and the parent's interceptor does not pass that one on. The sweeper judges each child by its own carrier.
A workflow that is about to close with children that its close would end [asks whether it is revoked](temporal-closing-run-drops-signals.md), and if so waits for them. That covers a parent that fails with `REVOKED` by itself, and a rebound grandchild.

Having the sweeper skip such parents would leave them running, and would not help one that fails by itself.

**Cost.** A revoked parent stays open as long as its rebound child. With no sweeper it also waits for its other children to fail by themselves.
A workflow's own code can still cancel its child, and a parent's timeout or termination still ends it.

**Test.** The scenario `bound child`, in test/integration/temporal.
