# With no `--lock-file`, a gateway's crash left its revokes to a person

Status: fixed.

Found by reading the manual (a tool starts a helper, and the gateway is killed and started again). The helpers' permit stayed open for good.

**Cause.** Only a lock proves a gateway dead, and by default there was none.

**Fix.** A gateway takes [a free one](mcp-restart-takes-another-default-lock.md) of its service's lock files, in the user's state directory, so several can run and a restart finds a dead one's.
The path names the cluster and the machine, since one machine's notes of running helpers mean nothing on another that shares the home directory.
The cache directory would not do: a cleaner that deletes those notes and leaves the lock would make a false proof.

**Cost.** A few small files for each service. With no writable home the gateway warns, and runs as before. A container that loses its files still needs `--lock-file` on a volume.
If two gateways crash and only one comes back, it covers only the first one's permits.

**Test.** `TestARestartEndsTheHelpersPermitWithNoLockFile`, in test/integration/mcp.
