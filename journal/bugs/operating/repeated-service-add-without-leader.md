# A repeated `service add` made another key while the service had no leader

Status: fixed.

**Found** by a tester of the operator's tools. With two of its nodes down, an old copy wrote a trust.json that refused honest certificates.

**Cause.** Only a service with a leader counted as running.

**Fix.** One replica that answers is enough. A service whose nodes are all down still passes, like an interrupted `service add`.

**Test.** `TestAPlanThatLacksAServiceHasTheKeysOfItsOwnNodes`.
