# An upload without a token landed after a suspension

Status: fixed in part.

**Found by** a tester of the proxy. A slow upload landed 4.7 s after `suspend --service`, and 4.1 s after the end of observe mode.

**Cause.** The proxy confirmed the request's passage once, before its first byte.

**Fix.** It confirms the passage before each part of the body and before its end, and otherwise breaks the request off. The caller gets `OUTCOME_UNKNOWN`, since an API may act on a part.

**Cost.** A long upload asks its node once a second, and breaks off if the node cannot answer.

**Still open.** [A request that the API already has whole](../../../test/cases/proxy/unfenced-call-outlasts-suspension.py) can land afterwards, and the MCP gateway still makes its last check before it dials.
A suspension would have to count such requests at every node and edge, and say what a dead edge's count means. That has not been tried.

**Test.** [The case](../../../test/cases/proxy/unfenced-upload-outlasts-suspension.py), and `TestTheEndOfObserveModeBreaksOffAnUpload`.
