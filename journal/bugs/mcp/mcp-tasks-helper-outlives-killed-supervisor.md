# A task's helper acted after the acknowledgement, once its supervisor was killed

Status: fixed.

A tester of the gateway's fixes killed a supervisor just after a task had ended. The revoke was acknowledged, and the task's helper wrote on. Release 0.4.0 has it too.

**Cause.** A run that was no longer among those that run was taken for killed with all its helpers. **Fix.** The gateway remembers the runs that ended without that proof, and leaves their tasks open.

**Cost.** Such a task needs a person.

**At another gateway.** A tester's lead: if the server keeps its tasks on disk, a second gateway read there that a task had ended, and settled it, while its helpers ran at the first with no permit.
Now only the gateway that began a stdio task settles it, or one whose lock proves that gateway and its supervisors dead.
So the tasks of a gateway that never comes back need a person, as do those of an embedded one with no lock. `TestTasks` ("only its own gateway knows its helpers") shows it.

**Test.** `TestHelpersAndFences` ("a task's supervisor is killed").
