# After an accepted loss, a forgotten root could not be revoked

Status: fixed.

**Found by** a tester of `node vouch --accept-loss`. The surviving authority node had missed the creation of a root. The root went on acting, and its revoke got `NOT_FOUND`.

**Cause.** Nothing told the sinks that the shard had lost history, so they honoured the tokens of a root that it no longer knew.

**Fix.** The flag is removed. [A related entry](accepted-loss-skips-cuts.md) has the reasons and the cost.

**Test.** test/cases/disks/accepted-loss-leaves-root-unrevocable.py.
