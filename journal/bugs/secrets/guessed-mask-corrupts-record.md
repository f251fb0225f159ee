# The proxy overwrote data that looked like an OAuth token

Status: fixed.

**Found by** a tester of the proxy. An agent read a record with an id that began like the token, and saved the asterisks back.

**Cause.** The proxy guessed at other proxies' tokens by their prefix and length, a rule from before they were told and recorded.

**Fix.** A proxy with witnesses guesses nothing, unless [another service uses OAuth](siblings-token-shows-after-upgrade.md). An embedded proxy without them withholds such an answer, and never changes it. This came last, since the guess had hidden [other leaks](many-tokens-unmask-one.md).

**Cost.** An embedded proxy without witnesses withholds answers that it used to alter.

**Tests.** `TestAProxyWithWitnessesLeavesDataThatLooksLikeAToken` and `TestWithoutWitnessesWhatLooksLikeATokenIsWithheld` in guard/internal/outbound, and test/cases/proxy/guessed-mask-corrupts-record.py.
