# A root was called stopped while its earlier epoch was forced, or hidden from a limited key

Status: fixed.

**Found by** a tester of the incident commands. Epoch 1 of a root was one issuer's, and its revoke was pending. Epoch 2 was another's. With a key that is limited to the second, `revoke ROOT` exited 0.

**Cause.** [The check for earlier epochs](../operating/commands-leave-things-unsaid.md) lists roots, and a listing leaves out what the key may not see.

That check also passed over a forced epoch, whose abandoned call may still land. And it exited 3 when its listing failed, where a failure is 1.

**Fix.** `ListRoots` takes `before`, and returns the earlier epochs of those roots that are pending or forced. It has only their states, so a key that may read the later epoch may ask.
The node looks the epochs up by number. A listing of forced roots would read the archive, and after a restore nearly every root is forced.

**Rejected.** To exit 3 whenever an earlier epoch is hidden would do so for good after each rotation of an issuer's key.

**Cost.** A limited key learns that an earlier epoch of its own root is pending or forced. A root with a forced epoch, as after a restore, exits 3 for good unless it is named with `--epoch`.
Each earlier epoch is one lookup. During an upgrade a node of 0.4.0 ignores `before`, and so still hides the epoch from a limited key.

**Tests.** `TestLeastAuthority/anotherIssuersEarlierEpoch` and `TestEarlierEpochsThatCannotBeReadAreAFailure`.
