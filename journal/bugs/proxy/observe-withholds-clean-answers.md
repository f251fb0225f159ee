# In observe mode, clean answers in another charset were withheld

Status: fixed.

A tester of the proxy's fixes got 424 without a token for an answer in Shift_JIS that had no secret.

**Cause.** [Masking those answers](../secrets/observe-shows-credential.md) withheld whatever needed decoding, without searching it. No release had this bug.

**Fix.** It is held, decoded and searched, as for a carrier. **Cost.** None. **Test.** `TestObserveModeShowsNoCredential`.
