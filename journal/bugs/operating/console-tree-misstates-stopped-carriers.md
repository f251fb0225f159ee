# A root's page called a stopped carrier live, and one that ran on revoked

Status: fixed.

**Found by** testers of the console. An open page missed finishes and stops. After a reload, a rebound child that still committed had the same badge as a carrier that had stopped everywhere, and so had one whose stop was pending.

**Cause.** The page listed the carriers only when the root's revocation changed, and its badge went by the existence of a stop.

**Fix.** Each refresh lists the carriers, and asks about the stops that are not final. The badge names the root under which a carrier still acts, or says that effects may still land.

**Cost.** An open page of a live root reads its manifest twice a refresh, and not once.

**Test.** `test/integration/console/carriers.test.js`, in Chromium.
