# An S3 client that signs for itself could not pass in observe mode

Status: fixed.

Found by a tester of the proxy. Each request got `SignatureDoesNotMatch`.

**Cause.** The proxy sent the upstream's `Host`, and the signature covers the one that the client sent.

**Fix.** A signed request keeps its `Host` and its `Accept-Encoding`. The `Host` must be an address, `localhost` or the store's own name, since any other could choose another site at the store's server.
What would still break the signature is refused with the reason: another name, a path in the upstream's URL, and a signed `Range`, which the mask needs widened.

The proxy cannot sign anew, since it does not have the caller's key, and must not lend its own. So a store that takes only its own name still refuses. We did not try Amazon's.

**Cost.** None. **Test.** `TestObserveModeKeepsWhatAnS3ClientHasSigned`.
