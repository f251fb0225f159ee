# Allowing a tenant's header made two tenants' payments one

Status: fixed.

Found by a tester of the proxy's fixes. After `--allow-headers X-Auth-Tenant` on a new service, siblings sent one key and body for two tenants. The API made one payment, and both were `committed`. No release had this bug.

**Cause.** [A fix](left-out-header-allowed-pays-twice.md) kept a header that had once been left out from ever entering the upstream key. Every service begins with a list that leaves it out.

**Fix.** That part is undone. This bug lasted for good in plain use, and the older one needs a repeat that spans a change of the settings.

**Test.** `TestAnAllowedHeaderThatWouldBeLeftOutTellsTenantsApart`.
