package outbound

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// secrecy says whether agents may see a header's value.
type secrecy int

const (
	// unmarked is a value that neither the owner nor its header's name has called secret or public.
	unmarked secrecy = iota
	secret
	public
)

var (
	marks = map[string]secrecy{"secret": secret, "public": public}

	// formatEndings are the last words of headers that choose a format, and accountEndings of those that name an
	// account. Both kinds are public.
	formatEndings = strings.Fields(`accept encoding language charset agent origin referer prefer control
		version beta format method locale timezone tz`)
	accountEndings = strings.Fields(`type host region environment profile
		account user username email from sudo role group team organization organisation org company customer
		tenant workspace project shop store site client app application context`)
	// tenantEndings are those of them that no API uses for its key.
	tenantEndings = strings.Fields("account tenant organization organisation org company customer workspace project")
	// secretParts are found in the names of headers that prove who is calling.
	secretParts = strings.Fields("auth key token secret pass cookie credential signature sess jwt bearer")
)

var errTwoAuthorizations = errors.New("the credential file repeats the Authorization of the URL's user; keep one")

// Credential is the headers that an upstream trusts. They never change.
type Credential struct {
	secrets *Secrets
	header  http.Header
	public  map[string]bool
	// hidden has each spelling of each value that agents must not see, and longest bounds what those match.
	hidden  []pattern
	longest int
	// inSecrets has the bytes of those spellings.
	inSecrets [256]bool

	// user and inURL are from the upstream's URL.
	user  *url.Userinfo
	inURL []entry
	// newest is what latest has last made.
	mu     sync.Mutex
	newest *Credential
}

// credential returns what an upstream gets, and what is masked in its answers. user is from its URL, or nil.
func (s *Secrets) credential(user *url.Userinfo, inURL ...entry) (*Credential, error) {
	c := &Credential{header: http.Header{}, public: map[string]bool{}, secrets: s, user: user, inURL: inURL}
	if user != nil {
		if s.file.authorizes() {
			return nil, errTwoAuthorizations
		}
		c.add(basic(user))
	}
	for _, e := range s.file.headers {
		c.add(e)
	}
	mayLackTokens := s.subscription == nil || s.siblings.someAreUntraced
	if like := cmp.Or(s.token, s.lastToken); mayLackTokens && like != "" && (s.token != "" || s.LacksToken()) {
		c.doubtTokensLike(like)
	}
	c.allowForSiblings()
	if s.token != "" {
		c.add(bearer(s.token))
	}
	for _, e := range slices.Concat(s.file.secretSettings(), inURL) {
		c.conceal(e, 0)
	}
	for _, e := range s.former {
		switch {
		case c.public[e.name], s.file.markOf(e.value) == public, s.file.markOf(e.text()) == public:
		case slices.Contains(inURL, e), e == standIn:
		case e.kind == secret && !s.isCutOff(e):
			// The owner may have called a part public, such as Basic's password.
			isPublic := func(part string) bool { return len(part) < minSecret && s.file.markOf(part) == public }
			c.concealParts(e, slices.DeleteFunc(secretsIn(e.name, e.value), isPublic), 0)
		default:
			c.conceal(e, minSecret)
		}
	}
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(c.hidden, func(a, b pattern) int { return rank[a.doubt != nil] - rank[b.doubt != nil] })
	return c, nil
}

// isCutOff reports a short former value with which another begins, as when its file was read half written.
// It was never a secret, and would withhold honest answers from then on.
func (s *Secrets) isCutOff(e entry) bool {
	isWhole := func(other entry) bool {
		return other.name == e.name && len(other.value) > len(e.value) && strings.HasPrefix(other.value, e.value)
	}
	return len(e.text()) < minSecret && slices.ContainsFunc(slices.Concat(s.file.hidden(), s.former), isWhole)
}

// CheckMasksAll is that of the keeper's present state.
func (c *Credential) CheckMasksAll() error { return c.secrets.newest().CheckMasksAll() }

// latest returns the credential to mask by. A slow answer may quote a secret that is newer than its request.
func (c *Credential) latest() *Credential {
	s := c.secrets.newest()
	if s == c.secrets {
		return c
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest == nil || c.newest.secrets != s {
		inURL := c.inURL
		if c.user != nil {
			inURL = append(slices.Clip(inURL), basic(c.user))
		}
		c.newest, _ = s.credential(nil, inURL...) // Only a user can make it fail.
	}
	return c.newest
}

func basic(user *url.Userinfo) entry {
	password, _ := user.Password()
	encoded := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
	return entry{"Authorization", "Basic " + encoded, secret}
}

// isPastedMark reports a character that an editor or a web page slips into a value, and no upstream expects.
func isPastedMark(r rune) bool {
	return r > unicode.MaxASCII && unicode.In(r, unicode.Z, unicode.Cf, unicode.Pi, unicode.Pf)
}

func parseLine(line string) (name, value string, kind secrecy) {
	name, value, _ = strings.Cut(strings.TrimSpace(line), ":")
	value = strings.TrimSpace(value)
	if words := strings.Fields(name); len(words) == 2 && marks[strings.ToLower(words[0])] != unmarked {
		return words[1], value, marks[strings.ToLower(words[0])]
	}
	if kind = secrecyOf(name); kind == public && mayBeKey(name, value) {
		kind = unmarked
	}
	return name, value, kind
}

// mayBeKey reports a value that is too long and random for the account that its header seems to name.
func mayBeKey(header, value string) bool {
	name, last := wordsOf(header)
	if len(name) < len(header) || slices.Contains(tenantEndings, last) {
		return hasMixedRun(value, maxTenantID+1)
	}
	return hasMixedRun(value, minKey)
}

// secrecyOf goes by the last word first, since X-Auth-Email names an account and X-Account-Key proves one.
func secrecyOf(header string) secrecy {
	switch name, last := wordsOf(header); {
	case slices.Contains(formatEndings, last) || slices.Contains(accountEndings, last):
		return public
	case slices.ContainsFunc(secretParts, func(part string) bool { return strings.Contains(name, part) }):
		return secret
	}
	return unmarked
}

// wordsOf returns a header's name without an ending that says nothing, and the last word of that.
func wordsOf(header string) (name, last string) {
	name = strings.ReplaceAll(strings.ToLower(header), "_", "-")
	for _, suffix := range []string{"-id", "-name", "-slug"} {
		name = strings.TrimSuffix(name, suffix)
	}
	return name, name[strings.LastIndexByte(name, '-')+1:]
}

func (c *Credential) add(e entry) {
	c.header.Set(e.name, e.value)
	if e.kind == public {
		c.public[e.name] = true
		return
	}
	c.conceal(e, 0)
}

// conceal hides each secret in the value that has at least the shortest length.
func (c *Credential) conceal(e entry, shortest int) {
	c.concealParts(e, secretsIn(e.name, e.value), shortest)
}

func (c *Credential) concealParts(e entry, parts []string, shortest int) {
	name, kind := e.name, e.kind
	for _, part := range parts {
		var doubt error
		if len(part) < shortest || kind == unmarked && len(part) < minBare {
			continue // Such as "1" or "true".
		} else if kind == unmarked && name == inPath {
			doubt = errPathInDoubt
		} else if kind == unmarked {
			doubt = fmt.Errorf(`it quotes the value of %s in the credential file; `+
				`the service's owner must begin that line with "public" or "secret"`, name)
		} else if len(part) < minSecret {
			doubt = fmt.Errorf(`it holds the secret of %s in the credential file, or data that looks the same; `+
				`the service's owner must use one of %d bytes or more, end the short one at the API, `+
				`and add "public = THE SHORT ONE"`, name, minSecret)
		}
		for _, spelling := range spellings(name, part) {
			c.hide(spelling, doubt)
		}
	}
}

// Sets returns the value that the credential gives a header, or "", and whether agents may know it.
// The name is in canonical form.
func (c *Credential) Sets(name string) (value string, isPublic bool) {
	if values := c.header[name]; len(values) > 0 {
		return values[0], c.public[name]
	}
	return "", false
}

// CallersOwn returns those of a caller's headers that stand where the credential would.
func (c *Credential) CallersOwn(header http.Header) http.Header {
	own := header.Clone()
	maps.DeleteFunc(own, func(name string, _ []string) bool { return name != "Authorization" && c.header[name] == nil })
	return own
}

// CanStandFor reports whether a request that was checked against the other credential may be sent with this one.
// That is so if they set the same headers, and differ only in their secrets.
func (c *Credential) CanStandFor(other *Credential) bool {
	shape := func(of *Credential) map[string]string {
		values := map[string]string{}
		for _, e := range of.secrets.file.headers {
			if values[e.name] = ""; e.kind == public || secrecyOf(e.name) == public {
				values[e.name] = e.value
			}
		}
		return values
	}
	return c.secrets.Signs() == other.secrets.Signs() && maps.Equal(shape(c), shape(other)) &&
		c.secrets.file.authorizes() == other.secrets.file.authorizes()
}
