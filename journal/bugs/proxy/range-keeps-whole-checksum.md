# A range came with the whole object's checksum

Status: fixed.

Found by a tester of the proxy. The proxy widens a range to search it for secrets. For a small S3 object that was all of it, S3 gave its checksum, and AWS's client refused the narrowed answer.

**Fix.** `X-Amz-Checksum-*` is removed from a narrowed answer, as `Content-Md5` was. **Cost.** A range of a whole object has no checksum either.

**Test.** `TestAnAnswersHeadIsTrueOfItsBody`.
