# A child's start may wait 512 s after a resume

Found by reading the interceptors. This is open. It costs time, and no answer is wrong. test/cases/mcp-temporal/temporal-child-waits-after-resume.py shows it.

**Cause.** A child's carrier is spawned in a local activity, which Temporal's server does not retry. So the workflow waits with timers, which double up to 512 s.

None of the other ways was built:

| way | against |
|---|---|
| a lower limit | Each round adds about five events. With pauses of 30 s, 100 waiting children fill a history in under an hour, and Temporal then ends the workflow |
| an activity that only waits, as for activities | The task queue may have no worker for activities |
| a signal from the sweeper at the resume | It could work. It needs the sweeper to follow suspensions, and a new marker in both languages |
