# A rebound carrier's task stayed with its first root

Status: fixed.

Found by a tester of the connectors. Two carriers of a revoked root were rebound to different roots. One confirmed the other's task, and the task's own root could not read it.

**Cause.** A task belonged to its carrier's birth root.

**Fix.** It belongs to the root of its permit. Its maker and the carriers born under that root may ask about it. For any other of the maker's birth root, the gateway asks the authority whether it has been rebound there, or [its birth root still lives](live-parent-loses-rebound-childs-task.md).

**Cost.** That carrier's first request needs the authority. While the authority is of release 0.6.0, the birth root still decides.

**Test.** test/cases/connectors/rebound-carriers-task-stays-with-dead-root.py.
