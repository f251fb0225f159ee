package revocation

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

var (
	// secret needs a length below which nothing gives access, since a name may well have such a prefix in it.
	secret = regexp.MustCompile(`(rft1_|rfk_)[\w.~-]{31,}[\w-]`)
	// dotted has any JSON Web Token, along with the words that a dot joins to it.
	dotted = regexp.MustCompile(`[\w-]+(\.[\w-]+){2,}`)
)

// Reason returns a person's text, such as a reason or a note, as it is stored: with only the prefix of each token,
// API key and JSON Web Token. Auditors read it, and a pasted secret may still work. The text never grows.
func Reason(given string) string {
	if mayHoldOwnSecret(given) {
		given = secret.ReplaceAllString(given, "${1}…")
	}
	if strings.Count(given, ".") >= 2 {
		given = dotted.ReplaceAllStringFunc(given, hideWebToken)
	}
	return given
}

func mayHoldOwnSecret(text string) bool {
	return strings.Contains(text, "rft1_") || strings.Contains(text, "rfk_")
}

// Blot is Reason for a text that programs compare, and that must not be refused. Each token or API key gives way to
// a digest of the same length, so different texts stay different, and a shortened one is still known by its length.
// It leaves a JSON Web Token alone, since an API may name a job by one, and a resolver must read that back.
func Blot(given string) string {
	if !mayHoldOwnSecret(given) {
		return given
	}
	return secret.ReplaceAllStringFunc(given, func(found string) string {
		prefix, _, _ := strings.Cut(found, "_")
		sum := sha256.Sum256([]byte(found))
		digest := hex.EncodeToString(sum[:])
		return (prefix + "_…" + strings.Repeat(digest, len(found)/len(digest)+1))[:len(found)]
	})
}

// CheckNoSecret refuses a name that Reason would change. A masked name could be another's.
func CheckNoSecret(what, name string) error {
	if Reason(name) == name {
		return nil
	}
	return reason.Invalid.Errorf("%s has a token or an API key in it, which auditors could read; leave that out", what)
}

// hideWebToken goes by the claims, since other letters may stand straight before a token's header.
func hideWebToken(word string) string {
	parts := strings.Split(word, ".")
	for i := 1; i < len(parts)-1; i++ {
		if encodesObject(parts[i]) && !encodesObject(parts[i+1]) {
			parts[i-1] = parts[i-1][:min(len(parts[i-1]), len("eyJ"))]
			return strings.Join(parts[:i], ".") + "…"
		}
	}
	return word
}

// encodesObject leaves out an empty object, which has no claims, and which a word such as "e30" encodes.
func encodesObject(part string) bool {
	var fields map[string]json.RawMessage
	text, err := base64.RawURLEncoding.DecodeString(part)
	return err == nil && json.Unmarshal(text, &fields) == nil && len(fields) > 0
}
