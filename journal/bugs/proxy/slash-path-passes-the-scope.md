# The alias for the base with a slash passed a scope

Status: fixed.

**Found by** a tester of the proxy. With the pattern `DELETE /*/*`, an agent deleted the upstream's base through `/.rootfence/slash`.

**Cause.** Patterns were matched against the two segments of the alias, and the request went to the base.

**Fix.** The call is named `METHOD /` for an agent's request, a hop, a poll and a request without a token. The key's digest keeps the alias, since it is stored.

**Cost.** A pattern that spells the alias no longer matches.

**Test.** [The case](../../../test/cases/proxy/slash-path-passes-the-scope.py), and `TestThePathForTheBaseWithASlashIsCheckedAsTheBase`.
