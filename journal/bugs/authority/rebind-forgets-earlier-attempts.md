# The Go client's Rebind denied what it had rebound

Status: fixed.

**Found by** a tester who ran load with faults, by reading. If one attempt rebound some carriers and the next failed wholly, the error said that nothing had happened.

**Cause.** Only the last attempt's list was kept, and a temporary reason stood although it has such a list.

**Fix.** The error lists the carriers of every attempt, and is then never temporary, as in Python and TypeScript.

**Cost.** A partial rebind that ends in `SUSPENDED` or `UNAVAILABLE` is now `OUTCOME_UNKNOWN`.

**Test.** `TestARebindsErrorListsWhatEveryAttemptHasRebound`.
