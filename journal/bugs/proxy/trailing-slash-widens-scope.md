# A trailing slash widened a scope

Status: fixed.

Found by a tester of the proxy. `DELETE /indexes/notes/documents/*` forbade "delete all" at Meilisearch, and let it through with a slash.

**Cause.** An empty segment was allowed for in every place but the last.

**Fix.** A last `*` that is a whole segment needs some text by each reading, which also stops `/;x`, `/%3F` and `/%5C`. Only `/*` still matches `/`. Patterns are matched before an entry is proposed, so old logs replay as before.

**Cost.** Whoever meant `/orders/` too must list it. **Test.** `TestMatches`, in which `/v1/mail/` has moved from the matches to the misses.
