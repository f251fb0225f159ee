# The proxy passes a request exactly, or refuses it

## Problem

378a15c was tried with real clients. A 9 MiB answer came as an empty 200. `Accept: application/json` in the credential
file turned `Content-Type` into asterisks. Two `Range` requests rebuilt the credential. `Sudo` reached the API, and a
redirect sent the agent's token to another host. stripe-node took a refusal for a result. A 202 and an early `HEAD`
settled their permits while the handler ran on.

Except where a figure is given, the options below were weighed by reasoning, and only the chosen one was built.

## Large bodies are spooled

Piping a body from the agent to the API would keep a permit open for as long as the agent likes, and admission needs the
digest before the first byte is sent. So a request is stored whole first. An answer is read at the API's speed into a
second spool, and the agent reads that at its own.

- An answer that ends within 1 s is sent after its settlement, with the receipt in a header, as before. A slower one is
  relayed from the spool while it grows, since clients time out and event streams must flow.
- Room is shared out by root, and a token's root is only a claim until the sink has checked its MAC. So a body that
  passes 64 KiB is authenticated first. Otherwise a stranger could use up any root's share.
- When an answer finds no room, the effect has happened. It is read to its end, settled, and reported as 424 with the
  receipt. We avoided 5xx and 409, which SDKs retry, and 410, which reads as "the resource is gone".

The small path did not get dearer. `BenchmarkProxy/256-callers/leader`, alternating, on 32 cores with a load average of
50 to 118, in µs of CPU for a request: 311, 274 and 287 before, and 275, 297 and 263 after. That is within the noise.

## Unknown headers are refused, not dropped

Dropping `Stripe-Account` would charge the platform's own account, with no error. Only an agent's own credentials and
what load balancers add are dropped, since SDKs insist on a key. Parameters are an API's data, so they have a short list
of known overrides instead, which is checked in queries, forms, multipart and JSON.

Our first version refused before it looked at the key. A key that 378a15c had admitted with such a header would then
have got a final 403 for an effect that had happened. A refused request with a key is now admitted, and failed unsent.

## Ranges, links and secrets

- Dropping `Range` breaks resumed downloads. Masking a possible half of a secret at a range's edge corrupts data. The
  proxy asks for a margin of the longest secret on each side, masks, and cuts the margin off.
- Removing a foreign `Location` makes some clients save a redirect's body as the file, and removing a `Link` ends a
  listing early. Both are silent. Such a URL now leads to a path of the proxy's that answers 403.
- A credential file's header may be a secret or an account's name. Its name usually tells. When it does not, an answer
  that quotes it is withheld, since either guess could be silently wrong.

## Proving an end

An answer to `HEAD` has no body to end. Sending `GET` instead would change the request. It goes on a connection of its
own with `Connection: close`, and ends when the server closes that. An intermediary that closes early defeats this,
as one that invents a whole 200 defeats everything.

"Found" must mean finished, but resolvers written for 378a15c find an attempt at its first write. While the holder is
alive and waiting, the proxy therefore accepts only `failed` from a resolver.

## What we got wrong

- A 409 was first taken for "key in use" whenever its body mentioned idempotency. The test's upstream echoes request
  headers, `Idempotency-Key` among them, and its plain 409 ran again. An echo no longer counts.
- `url.URL.EscapedPath` encodes a whole path anew if it has one character such as `|`, which turned `%2F` into a slash.
  The path is now sent as it was written. The digest keeps the old spelling, so that old keys replay.
- A multipart digest that ignores the boundary differs from the one in old ledgers. On `KEY_REUSED` the proxy asks again
  with the digest of the bytes. Five keys admitted by the 378a15c program were replayed after an upgrade in place:
  four got their first answers, and one whose 70 kB body had never been kept got 424 with its receipt.
