# A verifier that follows the format's page refuses a partial stop's certificate

Status: fixed.

**Found by** a tester of the core, who read the fix that gave a partial stop's certificate the field `stop.rest`.
docs/development/certificate-format.md still says that `stop` is `{root, epoch, carrier}`, that `forced` needs an incomplete certificate or a leaf with an abandoned permit, and that the verdict is `indeterminate` only if a carrier is.
A forced partial stop's certificate has `rest`, is forced with no abandoned permit, and is `indeterminate` with no indeterminate carrier. So it fails the page's eighth check. This breaks the promise that the page is enough to write another verifier (C53).
`verify` of 0.6.0 exits 1 with "invalid certificate" and "unknown object member name "rest"". The changelog allows that.
By reading, the judge in test/independent/judge_certificates.go also has the old rules for `forced` and the verdict.

**Cause.** The fix changed docs/certificate.md and the package `certificate`, and not the format's page.

Release 0.6.0 does not have it, since it makes no partial stops.

**Fix.** The page describes `stop.rest`, and its rules for `forced` and the verdict include it. The judge was not changed.

**Cost.** None.

**Test.** [The case](../../../test/cases/authority/format-page-lacks-partial-stops.py).
