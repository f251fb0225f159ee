# Following a 303 can give `KEY_REUSED`

Found by a tester who used the product as its guides say. The order was made, and the client's GET of it got 422, at another node or with the query spelt otherwise.

**Cause.** The proxy remembers a redirect in one process's memory, and compares its raw text.

**Open.** No fix was tried. The proxy could find the redirect in the key's kept answer, and compare parsed URLs.
test/cases/field/redirect-key-reused.py shows it.
