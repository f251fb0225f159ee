# The gateway panicked when a task's session was lost

Status: fixed.

The gateway's own tests found it on a busy machine, where the resolver came to a task of an earlier test's server. For a user it takes a server with sessions that restarts while a task is open, and each restart of the gateway would panic again.

**Cause.** The resolver then asks in a session of its own, and naming that session read a carrier that it does not have. Release 0.4.0 has the same code.

**Fix.** The gateway's own session has an empty name. **Cost.** None. **Test.** `TestTasks` ("one outlasts its session").
