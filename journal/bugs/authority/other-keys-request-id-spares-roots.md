# A key's first revoke spared roots, because another key had used its request id

Status: fixed.

**Found by** a tester of keys and access. Two keys revoked the same label as `incident-12`. The second was acknowledged while five matching roots went on, and its block was never set.

**Cause.** A pin was found by its request id alone, so the second key's call passed for a retry.

**Fix.** From version 7 a pin stores its key's name, and another key gets `KEY_REUSED`. That covers revokes, suspensions, resumes, blocks and lifts. Exact epochs mean the same for every key, so their ids are not bound. Older pins match any key.

**Cost.** A caller whose key is replaced during a call needs a new id.

**What was set aside.** With the name in the pin's key, a successor key's retry would revoke newer epochs. With the name in the selector's digest, stored pins would no longer match.

**Test.** The case `access/other-keys-request-id-spares-roots`.
