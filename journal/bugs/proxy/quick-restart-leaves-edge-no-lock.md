# An edge that started while its predecessor drained never had its lock

Status: open.

**Found by** a tester of the proxy. When that edge later died during a call, the declared time never ran, and the revoke stayed pending.

**Cause.** The edge tried the lock once, logged a warning and served without it.

**A fix that was undone.** The edge refused to start while another process held its lock. The script then passed, but `TestTheChart` failed in a whole run of CI.
A Pod that is deleted by force can run on and keep the lock, so its successor never started. A successor that met a draining edge also exited, where 0.6.0 had served.

**What to try next.** The successor should serve at once, keep trying the lock, and name it only in the permits that it opens once it has the lock.

**Test.** test/cases/proxy/quick-restart-leaves-edge-no-lock.py, which is expected to fail.
