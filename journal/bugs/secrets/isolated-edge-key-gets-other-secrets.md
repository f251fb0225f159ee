# The key of one service's edge was given another service's secrets

Status: fixed.

**Found by** a tester of the proxy. The key polled with a shared edge's holder during a rotation, and got the other service's note.

**Cause.** A node kept an edge's questions by the holder that the poll named.

**Fix.** It keeps them by the key's name and the holder together, and puts a question only where the key may serve that service. An edge whose key is replaced is asked under its newest key.

**Cost.** None.

**Tests.** `TestAKeyThatNamesAnotherEdgesHolderGetsNoneOfItsQuestions` in internal/server/hosting, and test/cases/leads/isolated-edge-key-gets-other-secrets.py.
