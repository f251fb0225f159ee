# A job whose status was still null or absent was `committed`

Status: fixed.

**Found by** a tester of the proxy, with an answer like `{"id": 7, "conclusion": null}`. The revoke was acknowledged before the job ran.

**Cause.** A status that could not be read as text counted as "no job".

**The first fix** took `null` and `""` for unfinished. With no field for a status it asked the job's URL at once, and took 400, 404 or 422 for "no job".
It did not ask if the answer named a whole URL. That was still a guess: a job that was not listed yet was missed, and its revoke acknowledged.
It also [held ids with escapes](plain-id-holds-revoke.md), [lost replays](plain-write-loses-replay.md) and [ended a running job](running-job-ends-at-a-400.md), until each was mended.

**Fix.** The guess is gone. A write's success that has a job's fields and no final status is a job, and only a final status ends it.
For any length of time, a plain resource and a job that is not listed yet can give the same answers, so only the API's owner can tell them apart.
`--job-never` names the calls that start no job. It also ends the permits that they have left open, unless those had a 202 or no success.
A list of the calls that do start jobs was rejected: a path that an agent spelt otherwise would have escaped it.

**Cost.** At an API with jobs and plain resources that look alike, revokes wait until the owner has named those calls, which takes cluster version 5.
Meanwhile their permits are open, and [have little room for answers](plain-write-loses-replay.md).

**Tests.** `TestOnlyItsFinalStatusEndsAJob` and `TestOnlyItsOwnerCanTellAPlainResourceFromAJob` in guard/httpguard.
