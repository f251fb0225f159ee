# An upload without a token landed after a suspension

Status: fixed.

**Found by** a tester of the proxy. A slow upload landed 4.7 s after `suspend --service`, and 4.1 s after the end of observe mode.

**Cause.** The proxy confirmed the request's passage once, before its first byte.

**Fix.** It confirms the passage before each part of the body and before its end, and otherwise breaks the request off. The caller gets `OUTCOME_UNKNOWN`, since an API may act on a part.

**Cost.** A long upload asks its node once a second, and breaks off if the node cannot answer.

A request that the API already has whole is [another bug](unfenced-call-outlasts-suspension.md).

**Test.** [The case](../../../test/cases/proxy/unfenced-upload-outlasts-suspension.py), and `TestTheEndOfObserveModeBreaksOffAnUpload`.
