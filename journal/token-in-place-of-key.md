# A token arrives wherever an API's client puts its key

## The problem

The guides tell an agent to give its token to the API's own client as the key. The proxy knew only `Authorization: Bearer`, so clients that send `X-Api-Key`, `Authorization: token` or Basic authentication got 401.

At an observed service it was worse. A request counted as having no token if no header had the token's prefix in plain text. Base64 hid the prefix, so the API received a live token, and the request passed after the revoke.

## Options

| option | result |
|---|---|
| List the headers of known clients | The next client is missing again |
| Take a token from any header | A header with a meaning, such as `Idempotency-Key`, would vanish from a request that must arrive as it was sent |
| Take it from the query or the body too | That changes the bytes that a key stands for, and the proxy must know the token before it stores a large body |
| **Take it from headers that carry keys, and refuse it anywhere else** | Chosen |

A header carries keys if its name has `auth`, `key`, `token` or `secret`, or if the credential file sets it. Two different tokens refuse the request.

Other headers and the URL are searched for the prefix: plain, percent-encoded, with JSON's escapes, and in base64 at each of its three offsets. Each spelling in base64 has 36 bits, so a chance match in a header is negligible.
A token in the URL of a fenced request used to reach the API and the ledger, and is refused now.

The body of a request without a token is searched as it streams, since some APIs take their key in a form. The prefix alone would appear by chance in about 1 of 1,000 bodies of 1 GiB,
so the search wants the claims and their dot too. It breaks the request off before the first MAC. The gateway searches a tool's arguments in the same way.

At first the prefix alone refused a URL. That stopped a search for `rft1_`, a file with such a name, and by calculation about one in five million cursors of 200 random characters.
No spelling got those through, and an agent cannot choose them. A URL now needs the claims and their dot too, in plain text or in base64, as a body does.

## What remains

The body of a fenced request is not searched, because an agent may pass a child's token to another on purpose. A body that is compressed or in base64 hides a token too.

**Tests.** `TestATokenIsTakenOrRefusesItsRequest`, `TestTheAPINeverGetsATokenThatStandsForItsKey`, and the gateway's `TestObserveMode`.
