# A key that a healthy issuer had withdrawn went on working

Status: fixed.

**Found by** a tester of keys and identities. The issuer published an empty set, or one of over 32 keys.

**Cause.** Such a set was an error, and every error kept the old keys. Providers had the same mistake.

**Fix.** `FetchKeys` decides for both which keys remain. Any set withdraws the keys that it lacks, and only an answer that is no set keeps them all.

**Cost.** An issuer that publishes an empty set by mistake locks its callers out until it is mended.

**Test.** `TestWhichKeysAreUsedAfterAFetch` and `test/cases/access/withdrawn-issuer-key-still-works.py`.
