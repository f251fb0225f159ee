# dev overwrote its only operator key

Status: fixed.

A tester of the operator's fixes put an auditor's key into cluster.json, and restarted `dev`. The operator's key was then in no file. An empty cluster.json stopped `dev` from starting.

**Cause.** [Saving a new key](dev-forgets-new-operator-key.md) replaced the old one. No release had this bug.

**Fix.** Replaced keys are kept in former-keys.json, and a file that cannot be read is moved aside. **Cost.** None. **Test.** `TestAnOperatorsNewKeyOutlastsARestart`.

The tester's script also wants the first key back in cluster.json. It is not put back: `dev` cannot tell a trial from a rotation, and going back was the earlier bug.
