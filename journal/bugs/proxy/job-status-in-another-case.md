# A job that said "Succeeded" held its revoke, since "succeeded" was set

Status: fixed.

**Found by** a tester of the proxy. No command showed why the permit stayed open.

**Cause.** Statuses were compared exactly.

**Fix.** An exact match comes first. Otherwise a word counts in any case, if all the words that it matches have one outcome.
Codes of one or two letters stay exact, since batch schedulers give `r` and `R` different meanings.

**Test.** `TestWhatStartsAJob` in guard/httpguard.
