# The audit log recorded the resume of a service that was not resumed

Status: fixed.

**Found by** a tester of keys and access, whose key resumed two services and had suspended only one.

**Cause.** The event took its target from the request.

**Fix.** It names the services whose suspensions have ended.

**Test.** The case `access/audit-invents-a-services-resume`.
