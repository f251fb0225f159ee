# Credentials that change, sign and expire

The proxy read a file of headers once. A rotation needed a restart, the 401s in between became their keys' answers for good,
and neither a private bucket nor an OAuth API could be reached. All three now need only the credential file, so nothing
that nodes store or send to each other has changed. The alternatives below were reasoned about, not built or measured.

## A request keeps one credential

Masking needs the length of the longest secret before a request is sent, to widen a range and to size a buffer. A credential
that changed in place could outgrow both in the middle of an answer. So a credential never changes, and a new file or token
builds new rules, as a new setting does. The price is that an answer under way does not mask a secret that is newer than its request.

The file is read at most four times a second, by a request. A watcher would need a goroutine with an owner, and has to follow
the swapped links of a Kubernetes secret. A file that is cut off can look whole, so one is taken only when it has been still for half a second.
A writer that stalls for longer can still put a partial file in force until it goes on.

Replaced secrets stay masked, since they are often still valid. Those under 12 bytes do not: a short secret withholds every answer
that holds it, and the stump of a half-written one would do so until a restart. The history is bounded, because each entry costs a search of every answer.

## Every 401 is the proxy's

The proxy leaves an agent's own credentials out, and cannot tell which 401 is about its own. Both `refused` and `not_processed` say that
nothing happened, so taking every 401 as `not_processed` costs at most a repeated refusal. S3 says the same with 403, and with 400 for an expired session.
The proxy does not resend with a new token, since an attempt is one request.

A token is fetched before the permit opens, so a slow token endpoint holds up no revoke. An agent that can provoke 401s causes up to one fetch
a second on each node, and can so push a token out of the masked history before it expires. That matters only for an API that quotes earlier requests' headers.

## Signing

minio-go's signer was already a dependency. It knows only S3's rules for paths, so other AWS services are not signed for.
The carrier's token travels as the session token, which clients can set with no custom header.

- Clients send bodies as `aws-chunked`, with a signature by the dummy key in each chunk, or a checksum at the end. The proxy decodes them,
  so that a retry has the same digest, and sends the checksum as a header.
- S3 quotes a signature that it refuses. It is valid for the request that the proxy meant to send, so it is masked in errors.
- The wrong guess was that the proxy's JSON errors would do. minio-go took them, but AWS's JavaScript client failed with "XML parse error"
  and hid the reason. A proxy that signs now answers in S3's XML.

The test revokes while twelve uploaders send parts through three proxies to SeaweedFS. The store has exactly the ledger's committed parts,
both at the acknowledgement and after the uploaders have stopped. Nothing was run against AWS itself, or a real OAuth provider.
S3 may answer the completion of an upload with 200 and an error in the body. That counts as `committed`, which overstates.
