# The drill reports its own lateness as a broken promise

Found by a tester of overload, who followed up a drawn fleet's violation of promise 5. The effect had only five attempts in 110 s. Asked again after the load, it got its receipt at once.

**Cause.** The generator's retries ran over 100 s late, it gives up after 90, and the checker takes that silence for a breach.

**Open.** No fix was tried. After the load, the drill should ask again for each rebound effect that has no answer.
test/cases/overload/drill-blames-late-retries.py shows it.
