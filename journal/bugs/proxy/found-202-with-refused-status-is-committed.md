# A found 202 with a refused job was certified as committed

Status: fixed.

**Found by** a tester of the proxy, as a lead. The resolver found a lost 202 whose body had a status named in `--job-refused`.

**Cause.** Any final status in a found answer ended the permit with the resolver's own `committed`.

**Fix.** A found answer that certainly starts a job takes the outcome of its status, also for `--job-unknown`.

**Test.** `TestAnAnswerThatTheResolverFindsStillStartsItsJob` in guard/httpguard.
