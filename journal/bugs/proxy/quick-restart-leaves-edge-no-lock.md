# An edge that started while its predecessor drained never had its lock

Status: fixed.

**Found by** a tester of the proxy. When that edge later died during a call, the declared time never ran, and the revoke stayed pending.

**Cause.** The edge tried the lock once, logged a warning and served without it.

**Fix.** An edge refuses to start while a live process holds its lock, as a node does. Waiting for the lock was rejected, since an edge that was started twice by mistake would then wait for ever.

**Cost.** A successor can start only once its predecessor has exited, which takes up to 65 s.

**Test.** test/cases/proxy/quick-restart-leaves-edge-no-lock.py.
