package outbound

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	// minSecret is the shortest value that honest answers do not hold by chance, so that it can be masked.
	minSecret = 12
	// minBare is the shortest that is searched for on its own. Nearly every answer would hold a shorter one.
	minBare = 6
	// minRandomRun is longer than the words that a value may be made of.
	minRandomRun = 16
	// minKey is the shortest run of an API's key that is sent under another name, and maxTenantID the longest of an id.
	minKey, maxTenantID = 20, 32
)

const digits = "0123456789"

var (
	scheme = regexp.MustCompile(`^[A-Za-z][\w-]* +`)
	// field is a word of a value, or a NAME=WORD. The word may be in quotes.
	field = regexp.MustCompile(`(?:([\w.-]+)=)?("[^"]*"|[^\s,;&"=][^\s,;&"]*)`)
	// run is what every way of escaping leaves alone.
	run = regexp.MustCompile(`[A-Za-z0-9]+`)
)

// secretsIn returns the parts of a header's value that an upstream might quote, and agents must not see.
func secretsIn(name, value string) []string {
	whole := value
	if strings.HasSuffix(name, "Authorization") || strings.HasPrefix(value, "Bearer ") {
		value = scheme.ReplaceAllString(value, "")
	}
	parts := append(secretFields(value), value)
	if len(value) < minSecret {
		parts = append(parts, whole)
	}
	request := http.Request{Header: http.Header{"Authorization": {whole}}}
	if user, password, ok := request.BasicAuth(); ok {
		// Some APIs take their key as the user, with no password or a placeholder.
		if len(password) <= 1 || hasMixedRun(user, minRandomRun) && !hasMixedRun(password, minSecret) {
			parts = append(parts, user)
		}
		if len(password) > 1 {
			parts = append(parts, password)
		}
	}
	for _, part := range parts {
		if decoded, err := url.PathUnescape(part); err == nil {
			parts = append(parts, decoded)
		}
		// A key may be quoted without its prefix. The parts of a JWT that begin so are public, and common to many.
		// So is a number that stands before the random part, such as its owner's id.
		parts = append(parts, slices.DeleteFunc(run.FindAllString(part, -1), func(r string) bool {
			_, after, _ := strings.Cut(part, r)
			isID := strings.Trim(r, digits) == "" && hasMixedRun(after, minRandomRun)
			return len(r) < minRandomRun || strings.HasPrefix(r, "eyJ") || isID
		})...)
	}
	slices.Sort(parts)
	return slices.DeleteFunc(slices.Compact(parts), func(part string) bool { return part == "" })
}

// secretFields returns the secrets in a value that has several fields, such as a Cookie. If the name or the look of
// any field shows that it is one, the fields that show nothing are data.
func secretFields(value string) []string {
	var shown, possible []string
	for _, match := range field.FindAllStringSubmatch(value, -1) {
		kind, word := secrecyOf(match[1]), strings.Trim(match[2], `"'`)
		// A word may be USER:SECRET or ID=SECRET.
		words := []string{word}
		if last := word[strings.LastIndexAny(strings.TrimRight(word, "="), ":=")+1:]; len(last) >= minSecret {
			words = append(words, last)
		}
		switch {
		case kind == public || len(word) < minBare:
		case kind == secret || len(word) >= minSecret && looksRandom(word):
			shown = append(shown, words...)
		case len(word) >= minSecret || match[0] == value:
			possible = append(possible, words...)
		}
	}
	if len(shown) > 0 {
		return shown
	}
	return possible
}

func looksRandom(word string) bool {
	const minMixedRun = 8
	return slices.ContainsFunc(run.FindAllString(word, -1), func(r string) bool {
		return len(r) >= minSecret || len(r) >= minMixedRun && strings.ContainsAny(r, digits)
	})
}

// hasMixedRun reports so many letters and digits in a row, of more than one kind, as no word or number has.
func hasMixedRun(text string, length int) bool {
	return slices.ContainsFunc(run.FindAllString(text, -1), func(r string) bool {
		isWord := !strings.ContainsAny(r, digits) && strings.ToLower(r[1:]) == r[1:]
		return len(r) >= length && !isWord && strings.Trim(r, digits) != ""
	})
}

var errLikeToken = errors.New("it has text that looks like the OAuth token of another service or proxy, " +
	"and may be data; a program that embeds a proxy must give it Peers and Witnesses")

// doubtTokensLike is for a proxy that may not have been told of another proxy's or another service's OAuth token.
// Text that resembles its own token may be such a one, or may be data.
func (c *Credential) doubtTokensLike(token string) {
	const (
		// letter is a character of a token, which may be escaped.
		letter                          = `(?:[\w.~+/=-]|\\+/|\\+u00[[:xdigit:]]{2}|%[[:xdigit:]]{2})`
		space                           = `(?:[ +]|%20|%2520|\\+u0020|&#32;|&#x20;)`
		maxRepeat, maxPrefix, minSerial = 200, 12, 8
	)
	add := func(anchor, expression string) {
		c.hidden = append(c.hidden, newPattern(expression, anchor, errLikeToken))
	}
	atLeast := func(n int) string { return fmt.Sprintf("%s{%d,}", letter, min(n*3/4, maxRepeat)) }
	add("earer", `[Bb]earer`+space+`(`+atLeast(len(token))+`)`)
	// A JWT begins with its issuer's header, and many other tokens with their kind, as in "ya29." or "at_".
	end := strings.IndexAny(token, "._-") + 1
	if strings.HasPrefix(token, "eyJ") {
		end = strings.IndexByte(token, '.') + 1
	}
	if prefix := token[:end]; strings.HasPrefix(prefix, "eyJ") {
		add(prefix, regexp.QuoteMeta(prefix)+`(`+atLeast(len(token)-end)+`)`)
		// A header such as {"alg":"HS256","typ":"JWT"} is every issuer's, so the claims must fit too.
		own := claimsOf([]byte(token[end:]))
		c.hidden[len(c.hidden)-1].isData = func(rest []byte) bool {
			return lengthOfClaims(rest) > maxToken || own.exclude(claimsOf(rest))
		}
	} else if rest := len(token) - end; end > 1 && end <= maxPrefix && rest >= minSerial {
		// Other words may begin so, but few have this length as well.
		length := fmt.Sprintf("%s{%d,%d}", letter, rest-1, rest+1)
		if rest > maxRepeat {
			length = atLeast(rest)
		}
		add(prefix, `\b`+regexp.QuoteMeta(prefix)+`(`+length+`)(?:$|[^\w.~+/=-])`)
	}
	c.longest = max(c.longest, 2*len(token)+len("Bearer")+maxEscape)
	for _, b := range []byte(" _.~+/=-") {
		c.inSecrets[b] = true
	}
}

// claims is nil for a JWT that cannot be read.
type claims map[string]json.RawMessage

// lengthOfClaims takes what follows a JWT's header, as the next two do.
func lengthOfClaims(rest []byte) int {
	end := bytes.IndexFunc(rest, func(r rune) bool { return isPunctuation(r) && r != '-' && r != '_' })
	if end < 0 {
		return len(rest)
	}
	return end
}

func mayBeUnfinishedClaims(rest []byte) bool {
	return len(rest) <= maxToken && lengthOfClaims(rest) == len(rest)
}

func claimsOf(rest []byte) (c claims) {
	encoded, _, _ := bytes.Cut(rest, []byte("."))
	text, err := base64.RawURLEncoding.AppendDecode(nil, encoded)
	if err != nil || json.Unmarshal(text, &c) != nil {
		return nil
	}
	return c
}

// exclude reports whether the other is surely no token of this client: it has other claims, and names no same holder.
func (own claims) exclude(other claims) bool {
	sameHolder := func(name string) bool { return own[name] != nil && bytes.Equal(own[name], other[name]) }
	return own != nil && other != nil && !maps.EqualFunc(own, other, func(_, _ json.RawMessage) bool { return true }) &&
		!slices.ContainsFunc([]string{"sub", "client_id", "azp", "cid", "appid"}, sameHolder)
}

// spellings returns the ways in which an answer might quote a secret of the header, before any escaping.
func spellings(name, part string) []string {
	if len(part) < minBare {
		return []string{`"` + part + `"`, name + ": " + part, strings.ToLower(name) + ": " + part}
	}
	all := []string{part}
	// In base64 it has three spellings, by how many bytes precede it. The characters at its ends depend on those.
	for before := range 3 {
		first, end := (before*8+5)/6, (before+len(part))*8/6
		for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.URLEncoding} {
			all = append(all, encoding.EncodeToString(append(make([]byte, before), part...))[first:end])
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
