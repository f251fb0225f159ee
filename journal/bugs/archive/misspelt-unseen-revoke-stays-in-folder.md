# The folder keeps a revoke that took nothing, and forgets one that took an epoch

Status: fixed.

**Found by** a tester of the core, who read the fix that saves the request id of a revoke that is sent during a wait for the archive.
After a misspelt root, `--from DIR` said for good that the folder lacked that revoke. After `--afresh`, the folder silently lacked the epoch that the earlier revoke had taken.

**Cause.** The record is written before the call, and nothing took it back after a refusal. It has no epochs, so `--afresh` carried none over.

Release 0.6.0 has no such record.

**Fix.** A refusal that leaves no doubt takes back the record that this run wrote, and restores the one that it replaced. After an uncertain answer the record stays. Once the wait has ended, `--afresh` first asks which epoch the saved request id took.

**Test.** [The case](../../../test/cases/disks/misspelt-unseen-revoke-stays-in-folder.py), and `TestARefusedUnseenRevokeLeavesTheEarlierSet`.
