# A varying prefix made an allowed tenant's header count for nothing

Status: fixed.

**Found by** a tester of the proxy. After `--varying-headers 'X-Acme-*'`, another `X-Acme-Tenant` got the first tenant's receipt. The resolver was asked without the tenant, and a payment landed after the acknowledgement.
Allowing a header that was varying also succeeded, and changed nothing.

**Cause.** Any varying entry won over any allowed one, with no word.

**Fix.** `service set` refuses a change with that result, unless it names the header itself as varying.
If node.json or an earlier release has set both, a request with that header gets 403, since the lists have two readings. The same goes for an allowed prefix under a wider varying one.
Making it count would [change upstream keys](header-setting-breaks-replay.md), and refusing to start would stop an upgrade.

**Cost.** Such requests fail until the owner names the header as varying, or adds another service. Their replays are still given.

**Tests.** `TestAVaryingPrefixSwallowsNoAllowedHeader` and `TestAnEarlierPermitKeepsItsTenantUnderAVaryingPrefix` in guard/httpguard.
