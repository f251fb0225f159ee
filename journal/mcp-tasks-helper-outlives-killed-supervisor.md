# A task's helper acted after the acknowledgement, once its supervisor was killed

A tester of the gateway's fixes killed a supervisor just after a task had ended. The revoke was acknowledged, and the task's helper wrote on. Release 0.4.0 has it too.

**Cause.** A run that was no longer among those that run was taken for killed with all its helpers. **Fix.** The gateway remembers the runs that ended without that proof, and leaves their tasks open.

**Cost.** Such a task needs a person. Another gateway, or a restarted one, does not have that memory, which matters only for a server that keeps its tasks on disk.

**Test.** `TestHelpersAndFences` ("a task's supervisor is killed").
