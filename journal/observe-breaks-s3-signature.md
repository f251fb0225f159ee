# An S3 client that signs for itself cannot pass in observe mode

Found by a tester of the proxy. Each request got `SignatureDoesNotMatch`.

**Cause.** The proxy sends the upstream's `Host`, and the signature covers the one that the client sent.

**Open.** No fix was tried. Keeping the caller's `Host` works only at stores that take any. Otherwise observe mode should be refused for a proxy that signs.
test/cases/proxy/observe-breaks-s3-signature.py shows it.
