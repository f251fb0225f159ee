package outbound

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strings"
)

// maxRemarked is how many of a file's headers TenantsByAnyMarks tries both ways.
const maxRemarked = 12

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

// Tenant returns all of the file that may choose an account at the upstream, but not what only proves a right to it.
func (s *Secrets) Tenant() string { return s.file.tenant() }

func (f *file) tenant() string {
	var lines []string
	for _, e := range f.headers {
		// A tenant's name is one even if its owner hides it.
		_, last := wordsOf(e.name)
		if slices.Contains(accountEndings, last) || e.kind != secret && !slices.Contains(formatEndings, last) {
			lines = append(lines, "\n"+e.name+": "+e.value)
		}
	}
	for _, name := range []string{oauthURL, oauthID, oauthAudience} {
		if value := f.settings[name]; value != "" {
			lines = append(lines, "\n"+name+" = "+value)
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// TenantsByAnyMarks yields what Tenant would be, whichever headers the owner called secret.
// Permits store a digest of it, although a mark changes nothing that the upstream is sent.
func (s *Secrets) TenantsByAnyMarks() iter.Seq[string] {
	return func(yield func(string) bool) {
		f := file{headers: slices.Clone(s.file.headers), settings: s.file.settings}
		tried := min(len(f.headers), maxRemarked)
		for choice := range 1 << tried {
			for i := range tried {
				f.headers[i].kind = []secrecy{unmarked, secret}[choice>>i&1]
			}
			if !yield(f.tenant()) {
				return
			}
		}
	}
}

// Beside returns another endpoint of the same API. It gets the user of this one's URL, unless it has its own.
func (u *Upstream) Beside(rawURL string) (*Upstream, error) {
	if address, err := url.Parse(rawURL); err == nil && address.User == nil && u.user != nil {
		address.User = u.user
		rawURL = address.String()
	}
	return NewWith(rawURL, u.secrets, u.log)
}
