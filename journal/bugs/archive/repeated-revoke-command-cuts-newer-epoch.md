# The repeat of a kept `rootfence revoke` cuts a newer epoch

Status: fixed.

**Found by** a tester of the wait for the archive. `rootfence revoke run --yes --out DIR` was kept during the wait, and said to run the command again afterwards, for the acknowledgement and the certificates.
The kept cut ended epoch 1, and the root was reauthorized. The same command then revoked epoch 2 and exited 0.
That breaks promise O7: the same `revoke` again takes the same epochs, and leaves any that began since live without `--afresh`.

**Cause.** `revokeUnseen` in internal/cli/revokeunseen.go saves neither a set of epochs nor the request id that the client made. The next run finds no record, and takes the newest epoch.

Release 0.6.0 does not have it. Its first run revokes nothing during the wait, and says so.

**Fix.** The command saves its request id where it would save the set, before it sends anything. The cluster ties that id to the epoch that it takes, and the next run asks for the epoch with a dry run.

**Cost.** Several roots without `--epoch` are no longer sent during the wait. They were kept only if they shared a shard. A repeat with another key is refused, and needs `--epoch` or `--afresh`.

**Test.** [The case](../../../test/cases/disks/repeated-revoke-command-cuts-newer-epoch.py).
