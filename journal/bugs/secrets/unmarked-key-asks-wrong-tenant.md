# The resolver was asked as another tenant

Status: fixed.

**Found by** a tester of the proxy, who changed `X-Project-Key` in the credential file while a call was under way. The resolver was asked as the new project,
said `failed`, and the old project's order landed after the acknowledgement. Reading had shown the same for a line that is marked `secret`.

**Cause.** A permit's fingerprint left out each line that looked like a key, so that keys could be rotated. But a key chooses the tenant at most APIs,
and nothing tells a rotated key from another tenant's.

**Fix.** A permit also has a digest of the whole credential. If that has changed, the proxy asks with the request's own, of which each process remembers 16.
If it has forgotten that one, or it no longer works, the present one may only find the attempt: `failed` and `unknown` decide nothing.
A job is then not followed, since another tenant may have a job with the same id.

Changing the fingerprint itself would have stranded every open permit at the upgrade. The digest is a second value of the same field, which 0.4.0 ignores.
A permit from 0.4.0 has none, and is decided as before.

**Cost.** A rotation that ends the old key at once, or is followed by a restart, leaves running jobs and attempts that never arrived for a person.
So does giving each node a key of its own.

**Test.** `TestOnlyARequestsOwnCredentialCanSayThatItFailed` in guard/httpguard.
