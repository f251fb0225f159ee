# In an outage, an edge closed JSON callers' connections each second without notice

Status: fixed.

**Found by** a tester of the fixes to edges. Release 0.6.0 did not have it. Clean refusals became broken connections, and so unknown outcomes.

**Cause.** A cut-off edge sets `Connection: close`, but the path for frequent calls took the connection from net/http and dropped that header. The next dismissal then closed the connection while it was idle.

**Fix.** That path leaves a connection alone if its answer is to close it.

**Test.** test/cases/edges/outage-closes-hot-connections-unannounced.py.
