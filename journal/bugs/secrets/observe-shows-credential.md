# In observe mode an agent could read the proxy's credential

Status: fixed.

Found by a tester of the proxy. An agent left its token out, and read a page that quotes earlier requests.

**Cause.** Requests without a token carry no credential, so their answers were not masked.

**Fix.** They are masked like any other, with the same wider ranges. One that cannot be searched is withheld.

**Cost.** If the service has a secret, such callers get no compression and no trailers, and one range at a time. **Test.** `TestObserveModeShowsNoCredential`.
