package outbound

// Whoever reads the archive could guess a short secret from its hash. So the record says only that the upstream has
// been sent some short secret, and a keeper that knows none can tell that it has lost one.
// See journal/bugs/secrets/unrecorded-secret-shows.md.

// anyShortSecret is recorded for every short secret. Clusters store its first 16 bytes, so it must never change.
const anyShortSecret = "rootfenceanyshortsecret"

func (e entry) isShortSecret() bool { return e.kind == secret && len(e.text()) < minSecret }

// mayBeFormerShortSecret reports a short public value that counted as a secret until its owner called it public.
func (e entry) mayBeFormerShortSecret() bool {
	return e.kind == public && len(e.text()) < minSecret &&
		(e.name == lineOf("public") || secrecyOf(e.name) == secret)
}

// recordedAs returns the text of which the record has a fingerprint.
func (e entry) recordedAs() string {
	if e.isShortSecret() || e.mayBeFormerShortSecret() {
		return anyShortSecret
	}
	return e.text()
}
