# The console misreported resumes

Status: fixed.

**Found by** testers of the console. A service's resume that left another key's suspension was "not confirmed", as was a definite refusal. A root's resume said that its tokens work while all services were suspended.

**Cause.** Every error had one title, and the root's page did not look at its services.

**Fix.** The Services page tells overruled, refused and unanswered changes apart. The root's page reads the suspended services at each refresh after a resume.

**Test.** `test/integration/console/claims.test.js`, in Chromium.
