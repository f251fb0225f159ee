# A read that started the next job was taken for a poll

Status: fixed.

**Found by** a tester of the proxy. A `GET` started a report while the answer to the proxy's last poll of the previous report was on its way. The new report landed 5 s after the acknowledgement.

**Cause.** A read counted as a poll if an open permit waited at its URL, although that permit's end might already be decided. [Two](known-status-path-hides-new-job.md) [earlier](read-with-more-parameters-hides-job.md) fixes had only narrowed this guess.

**Fix.** The guess is gone, and every 202 is followed. One poll ends all the permits that waited at its URL when it began, and no later one.
The proxy still lists open permits around a read, but only to find the URL of a job that the answer does not name.

**Cost.** Each poll of an agent that gets a 202 keeps a permit open until the job ends, and takes the job's outcome. `--reads-have-no-effects` avoids that.

**Test.** [The case](../../../test/cases/proxy/read-starts-job-unseen.py), and `TestAPollEndsOnlyThePermitsThatWaitedWhenItBegan`.
