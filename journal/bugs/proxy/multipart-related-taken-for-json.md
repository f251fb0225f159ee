# A multipart/related upload was read as JSON

Status: fixed.

Found by a tester of the proxy. With `type="application/json"`, an upload with a zero byte was refused, and a retry with a new boundary got `KEY_REUSED`. The cause is that of [the decoy](override-passes-the-check.md).

**Fixed:** the refusal. A body that begins with its boundary is no JSON. `TestARequestWithTwoReadingsIsCheckedByBoth` shows it.

**Fixed later:** the retry with a new boundary. It was first left open, since a digest without the boundary seemed to change the upstream key. But the two need not be the same.
From cluster version 5 the request is admitted with the digest of its parts, and its upstream key is still made from its bytes. A key that seems reused is tried with the other digest too, so earlier rows still replay.
A body that does not begin with its boundary could be read as JSON, and keeps the digest of its bytes. `TestARelatedUploadIsRetriedWithAnyBoundary` shows it.

**Fixed last:** a proxy took a noted list of headers as its sign of version 5, so in a new cluster's first seconds it still admitted the bytes, and the retry got 422. No cluster serves below version 5 any more, so the parts always come first. `TestARelatedUploadHasOneDigestBeforeAnyListOfHeadersIsNoted` shows it.

**Cost.** As before, siblings that draw different boundaries for such a body have different upstream keys.
