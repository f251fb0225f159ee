# A limited key is not told of a root's earlier, pending epoch

**Found by** a tester of the incident commands. Epoch 1 of a root was one issuer's, and its revoke was pending. Epoch 2 was another's. With a key that is limited to the second, `revoke ROOT` exited 0.

**Cause.** [The check for earlier epochs](commands-leave-things-unsaid.md) lists roots, and a listing leaves out what the key may not see.

**Open, and not tried.** To exit 3 whenever an earlier epoch is hidden would do so for good after each rotation of an issuer's key. To show it would tell a limited key about another issuer's root.
An earlier epoch that was forced is not named either: somebody has given up its permits, and its own certificate says so.

**Test.** test/cases/authority/earlier-epoch-called-stopped.py.
