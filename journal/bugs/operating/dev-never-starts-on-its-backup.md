# `rootfence dev` does not start on a copy of its directory

Status: fixed.

**Found by** a tester of the operator's tools. The directory of a stopped `dev` without an archive was copied and put back, as a CI cache or a move to another disk does. `dev` then printed nothing and wrote no `cluster.json`, until it gave up after three minutes with an `UNAVAILABLE` that did not name the cause. docs/configuration.md says that on a directory that has a cluster, `dev` brings that one back. The changelog's remedy for copied files is `node vouch`, but there is no `cluster.json` to give that command.

**Cause.** Each node finds that its files are copies (`noteCopies` in internal/replica/copies.go), and waits for a vouch. `Cluster.start` in internal/dev/local/cluster.go writes `cluster.json` only after every node is ready, and says nothing while it waits.

Release 0.6.0 starts on the copy at once.

**Fix.** While it starts, `dev` looks for nodes that wait because their files are copies. It then writes `cluster.json`, says why it waits, and prints the vouch that is needed next. It does not vouch by itself, since it cannot tell a move from an old backup, which would bring revoked roots back.

**Cost.** Unlike in 0.6.0, a copy without an archive needs those vouches.

**Test.** [The case](../../../test/cases/archive/dev-never-starts-on-its-backup.py).
