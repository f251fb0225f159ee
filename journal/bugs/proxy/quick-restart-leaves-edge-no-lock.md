# An edge that started while its predecessor drained never had its lock

Status: fixed in part.

**Found by** a tester of the proxy. When that edge later died during a call, the declared time never ran, and the revoke stayed pending.

**Cause.** The edge tried the lock once, logged a warning and served without it.

**A fix that was undone.** The edge refused to start while another process held its lock. The script then passed, but `TestTheChart` failed in a whole run of CI.
A Pod that is deleted by force can run on and keep the lock, so its successor never started. A successor that met a draining edge also exited, where 0.6.0 had served.

**Fix.** The successor serves at once, and tries the lock every 50 ms. It names the lock only in the permits that it opens once it has it, since a third process could take the lock first, and would call their holder dead.

**Still open.** A call from before the successor had its lock needs a person if the successor is killed, as test/cases/proxy/edge-killed-before-its-lock-holds-revoke.py shows.

**Test.** test/cases/proxy/quick-restart-leaves-edge-no-lock.py.
