package outbound

import (
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// inPath is the name of an entry that is a segment of the upstream's path.
const inPath = "the URL"

var (
	// collections are followed by an id in a path, as accountEndings are.
	collections = strings.Fields("subscription zone deployment model spreadsheet database bucket repo location")
	date        = regexp.MustCompile(`\d{4}-\d\d-\d\d`)

	errPathInDoubt = errors.New(`it quotes a segment of the upstream's path, or of a former one, that may be a key; ` +
		`the service's owner must add "public = SEGMENT" or "secret = SEGMENT" to the credential file`)
	errKeyInURL = errors.New(`the upstream's URL has what may be a key, which such a request must not use; ` +
		`if it is none, the service's owner must add "public = THAT TEXT" to the credential file`)
)

// keysInURL returns what may be a key in the URL, by the owner's word or else by its looks.
// The base of an API often has an account's id, which its answers need, so there a segment is only in doubt.
func (f *file) keysInURL(u *url.URL, isBase bool) (keys []entry) {
	consider := func(name, value string, looksLikeKey bool, kind secrecy) {
		isMarked := func(e entry) bool { return e.kind == secret && strings.Contains(value, e.value) }
		if slices.ContainsFunc(f.marked, isMarked) {
			keys = append(keys, entry{name, value, secret})
		} else if looksLikeKey && f.markOf(value) != public {
			keys = append(keys, entry{name, value, kind})
		}
	}
	for name, values := range u.Query() {
		for _, value := range values {
			kind := secrecyOf(name)
			consider(name, value,
				len(value) >= minSecret && (kind == secret || kind == unmarked && looksRandom(value)), secret)
		}
	}
	before := ""
	for segment := range strings.SplitSeq(u.Path, "/") {
		if !isBase && len(segment) >= minRandomRun && looksRandom(segment) && strings.ContainsAny(segment, digits) {
			consider(inPath, segment, true, secret)
		} else {
			// A store that takes signatures has a bucket in its path.
			consider(inPath, segment, f.settings[awsKeyID] == "" && mayBeKeyAfter(before, segment), unmarked)
		}
		before = segment
	}
	return keys
}

// secretsInURL returns the keys and the user of a URL.
func (f *file) secretsInURL(u *url.URL, isBase bool) []entry {
	found := f.keysInURL(u, isBase)
	if u.User != nil {
		found = append(found, basic(u.User))
	}
	return found
}

func mayBeKeyAfter(before, segment string) bool {
	word := strings.TrimSuffix(strings.ToLower(before), "s")
	if slices.Contains(tenantEndings, word) || slices.Contains(collections, word) {
		return false
	}
	segment = date.ReplaceAllString(segment, "")
	return len(segment) >= minRandomRun && strings.ContainsAny(segment, digits) || hasMixedRun(segment, minKey)
}

// CheckURLIsOpen returns an error if whoever is sent to the URL may be using the operator's key.
func (u *Upstream) CheckURLIsOpen() error {
	if len(u.inURL) > 0 {
		return errKeyInURL
	}
	return nil
}

// WithoutCredential returns the same server, for requests that bring their own. See CheckURLIsOpen.
func (u *Upstream) WithoutCredential() (*Upstream, error) {
	return NewWith(u.URL.String(), &Secrets{}, u.log)
}
