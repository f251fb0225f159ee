# dev deleted the operator's new key

Status: fixed.

Found by a tester of the operator's tools. They put a new key into cluster.json, revoked the first, and restarted `dev`, which wrote the file anew with the revoked key.

**Fix.** A key that differs is saved with the cluster's secrets before the file is removed. **Cost.** None. **Test.** `TestAnOperatorsNewKeyOutlastsARestart`.
