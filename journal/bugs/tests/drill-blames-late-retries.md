# The drill reported its own lateness as a broken promise

Status: fixed.

Found by a tester of overload, who followed up a drawn fleet's violation of promise 5. The effect had only five attempts in 110 s. Asked again after the load, it got its receipt at once.

**Cause.** The generator's retries ran over 100 s late, it gives up after 90, and the checker took that silence for a breach. Once it had given up, it also skipped all its later questions.

**Fix.** After the load, the drill starts afresh. It asks again for each rebound effect that has no definite answer, and fetches each certificate that it lacks.
Silence then, or `REVOKED`, is still promise 5. An answer that comes only then, and giving up, fail the run with the number 0. So every run that failed before still fails. A second reader found one gap in that, now closed: an upstream's reply that was lost only at the second asking excused the effect.
A revoke that was never acknowledged is still reported as a missing certificate.

**Tests.** The checker's scenes "a rebound carrier is answered only after the load" and "is starved after the load too".
test/cases/overload/drill-blames-late-retries.py stops a real generator for 92 s, and runs only when it is named.
