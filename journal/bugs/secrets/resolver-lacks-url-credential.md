# The resolver did not get the user of the upstream's URL

Status: fixed.

**Found by** a tester of the proxy. With `--protect api=http://user:password@host`, each question to the resolver got 401, and the revoke hung.

**Cause.** The resolver's credential was made from its own URL and the file.

**Fix.** It gets the upstream's user unless it has its own. It costs nothing.

**Test.** `TestTheResolverGetsTheUserOfTheUpstreamsURL` in guard/httpguard.
