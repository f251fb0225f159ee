# A link in Busiest turned into another root's

Status: fixed.

**Found by** testers of the console. A focused "Revoke…" led to the preview of the root that had just overtaken it.

**Cause.** Each refresh wrote the sorted roots into the existing rows.

**Fix.** The rows keep their places while the pointer or the focus is on their card, and new roots are added below. The question about one root names it above the button, which also covers a touch screen.

**Test.** `test/integration/console/top.test.js`, in Chromium.
