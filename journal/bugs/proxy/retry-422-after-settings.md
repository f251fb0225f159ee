# An unchanged retry got 422 after two more changes of the settings

Status: fixed.

**Found by** a tester of this release's fixes to the proxy.
Either the credential gave one of its headers another value, or a header was allowed, made varying, and allowed again.

**Cause.** It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Fix.** A header that the credential sets is in no digest, and a kept answer says which lists admitted it. In the second case a retry whose answer was not kept still gets 422.

**Test.** `TestARetryOutlastsAChangeOfAHeaderThatTheCredentialSets` and `TestAHeaderThatComesToCountLaterChangesNoUpstreamKey` in guard/httpguard.
