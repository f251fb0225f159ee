# A restart took a killed supervisor for proof that its helpers were dead

Status: fixed.

Found by a tester of the MCP gateway. The gateway and its supervisors were killed by name. After a restart with the same lock file the revoke was acknowledged, and a helper went on writing.

**Cause.** The proof was a free `flock`. A supervisor that is killed frees it too, and a helper need not have inherited it.

**Fix.** Each supervisor makes a note before it starts the server, and removes it once it has no descendant. With a note left over, the restarted gateway reports no holder as dead, and logs the folder.
A person ends what is left and deletes that folder. No person is needed after a reboot, or if the gateway was process 1 of its container, since every process has then died.

**Tried on paper.** Finding survivors by a mark in their environment misses those that clear it. A changed PID namespace does not prove that the old one has ended.

**Cost.** A container with an init of its own that is killed whole now needs that person, where the lock used to be enough.

**Tests.** `TestOnlyASupervisorThatHasKilledAllRemovesItsNote`, and "its supervisors are killed too" in test/integration/mcp.
