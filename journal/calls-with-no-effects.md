# Calls with no effects, and one language of patterns

## The problem

One 503 from a model left three open permits, since its client tries three times, and the revoke waited for a person.
A revoked agent also read its stream to the end, and the revoke waited for that: 75 s in the guide.

## Who ends the call

| option | verdict |
|---|---|
| No permit at all | The ledger would lack the call, and the certificate could not name the declaration |
| The holder cancels and settles | The revoke waits for the holder's next check, 300 ms, and for good if it is dead |
| Confirm the fence over the open permit | The holder's row would follow a signed leaf. `FILED_BY_HOLDER` in `model/reads.pml` shows it |
| **The fence's own entry files the row** | Chosen. The revoke takes two commits, as if no call were open |

The Sink API matches the call, and writes the declaration's name into the admission. `Apply` never reads the map, so replicas cannot differ.
The field existed, and no earlier admission has it, so the rule needs no test of the version. A suspension files such calls too, so that it need not wait for them.
It does not cancel them: it is no fence, they change nothing, and a resumed agent would have to pay for the answer again.

The partition also turns the holder's own settlement into `read`. So the Python and TypeScript guards need no matcher.

## Freeing the key

A cancelled call must be `read`, and yet leave its key free. The first idea was `not_processed`, which frees keys, but the upstream did process it.
A new outcome would change the leaves and every verifier. Instead a `read` with no answer is filed beside its key, under the key and the attempt,
where a key's later failures already go. The search for the key does not find it, and the settlement's does.

That left one wrong answer. A fence can overtake a holder before it acts. The holder gave its permit back, got the fence's `read`, and took that
for its key's lasting answer, which would stop a rebound carrier. Such a holder is now told `failed`, and asks again.

`model/reads.pml` has no violation in 93 states, and a counterexample for each of its four rules. The simulator has five scripts and seven mutants.
Its random seeds make no such calls.

## Patterns

A match always grants something, and servers disagree about `%2F`, `;` and `\`. Choosing one normal form would be wrong for some server:
`/indexes/a%2Fdocuments%3F/search` is a search by RFC 3986, and a write to a server that decodes first. So a path must match by the strict and by the most careless reading.
The price is that a `*` in the middle of a path does not match an id with `%2F`.

## `service set --allow`

Refusing in the proxy would miss the gateway and the SDKs' guards. Refusing in the Sink API would answer `FORBIDDEN` to the retry of an effect that
happened before the list was narrowed. So the API marks the admission, and the partition refuses it after it has looked for the key.
