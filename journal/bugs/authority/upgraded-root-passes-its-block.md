# A blocked root is reauthorized and acts, if 0.6.0 gave it a label with a secret

Status: fixed.

**Found by** a tester of blocks. Release 0.6.0 made a root with a token in a label. After the upgrade, a revoke with a block on that label was acknowledged. `Reauthorize` then succeeded, and the new epoch committed an effect. `Unblock` with the same labels gave `NOT_FOUND`. The page on blocking promises that no root with all of a block's labels can be created or reauthorized.

**Cause.** `labelsToBlock` stores a digest in place of the secret, because `CreateRoot` refuses such labels. But `Reauthorize` copies an older root's labels, which no longer match the block. `Unblock` does not look for the digest either.

It is new with commit 4073d910, since 0.6.0 stored the labels as given.

**Fix.** From cluster version 7, a shard compares a root's labels with the blocks both as they are and with digests in place of their secrets. `Unblock` and `ListBlocks` look for both spellings too.

**Test.** [The case](../../../test/cases/authority/upgraded-root-passes-its-block.py).
