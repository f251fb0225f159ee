# A request without a token landed after its service's suspension had succeeded

Status: fixed.

**Found by** a tester of the proxy. The API had the whole request, and was still working on it.

**Cause.** Such a request has no permit, so the suspension waited only until no further one could be sent.

**Fix.** Each proxy and gateway numbers these requests. The node that lets one pass remembers its number, and the proxy reports four times a second up to which number all have ended.
Both numbers only rise, so the suspension takes the highest that any node has heard, and waits until they meet. A read counts as ended once its answer begins, since a stream of events would hold the suspension for good.

**Cost.** A suspension waits for such requests, and for a minute after an edge has died with one. `PassUnfenced` and a node's status have new fields, which are not stored. A proxy of 0.6.0 reports nothing.

**What that fix missed.** A request that got no answer could land later: its caller hung up, it timed out, or its proxy died. Only a durable record and a person's word could end such a request, as for a permit.
The end of observe mode does not wait for requests under way, as test/cases/proxy/unfenced-call-outlasts-observe-mode.py shows.

**Tests.** test/cases/proxy/unfenced-call-outlasts-suspension.py, and test/cases/proxy/unanswered-unfenced-call-outlasts-suspension.py.

**Later.** The suspension of a service that has been observed [is forced](../../observe-mode.md#a-suspension-no-longer-counts-such-requests) until a person confirms the end of such requests.
