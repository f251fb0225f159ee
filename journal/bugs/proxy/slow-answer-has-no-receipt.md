# A slow answer with a length had no receipt

Status: fixed.

Found by a tester of the proxy. Its receipt is a trailer, and Go drops trailers after a `Content-Length`.

**Fix.** A request with `TE: trailers` gets such an answer in chunks. Others keep the length, which downloads need, and a client that takes no trailers would not have read one.

**Cost.** None. **Test.** `TestAnAnswersHeadIsTrueOfItsBody`.
