# Giving a service its own edge stranded the calls at a shared one

Status: fixed.

**Found by** a tester of the proxy, and a tester of the operator's tools. The calls lost their answers, and their revokes waited for a person.

**Cause.** A shared edge loses its rights to a service as soon as the key of the service's own edge exists, so it could not settle the permits that it held.

**Fix.** `edge add --service` refuses while such calls are possible: if the proxied service has a live root and is not suspended, or has a permit whose holder may still be sending.
Leaving the shared edges the right to settle was the other choice, but they could then settle the new edge's permits too.

**Cost.** The operator suspends a service in use for this step.

**Tests.** test/cases/operator/own-edge-strands-calls-under-way.py and test/cases/proxy/own-edge-strands-shared-calls.py. test/cases/proxy/suspended-service-gets-own-edge.py follows the advice.
