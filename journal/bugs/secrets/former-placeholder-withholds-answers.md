# After the upgrade, a placeholder that was replaced long ago withheld answers

Status: fixed.

**Found by** a tester of the proxy's fixes. The file once had `Bearer test`, and every answer with `"test"` got 424.

**Cause.** [Short former secrets are now searched for](unrecorded-secret-shows.md), and that took in those that release 0.6.0 had stored and ignored.

**Fix.** A short secret is stored and told with a mark. One without the mark comes from an earlier release, and is not searched for on its own.

**Cost.** A short secret that was replaced under 0.6.0 shows, as it did then.

**Test.** [The case](../../../test/cases/proxy/former-placeholder-withholds-answers.py).
