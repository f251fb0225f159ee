package outbound

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
)

// Identity returns a short digest of all in the credential that may decide whose account the upstream sees. Nothing
// tells a rotated key from another tenant's, so a header's key is part of it. A secret that goes with an id is not.
func (c *Credential) Identity() string {
	lines := []string{c.user.String()}
	for _, e := range c.secrets.file.headers {
		lines = append(lines, e.name+": "+e.value)
	}
	for _, name := range []string{awsKeyID, oauthURL, oauthID, oauthScope, oauthAudience} {
		lines = append(lines, name+" = "+c.secrets.file.settings[name])
	}
	slices.Sort(lines)
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendf(nil, "%q", lines)))
}

// Beside returns another endpoint of the same API. It gets the user of this one's URL, unless it has its own.
func (u *Upstream) Beside(rawURL string) (*Upstream, error) {
	if address, err := url.Parse(rawURL); err == nil && address.User == nil && u.user != nil {
		address.User = u.user
		rawURL = address.String()
	}
	return NewWith(rawURL, u.secrets, u.log)
}
