// Package token reads, narrows, mints and verifies carriers' tokens.
//
// A token is text:
//
//	rft1_CLAIMS.AUDIENCE~MAC.AUDIENCE~MAC.CHECKSUM
//
// An audience is a service, or "authority". Each MAC is the first 16 bytes of
// HMAC-SHA256 over the binary claims, under that audience's own key, so dropping
// MACs narrows a token and nothing widens it. CLAIMS and MAC are unpadded
// base64url. CHECKSUM is the CRC-32 (IEEE) of everything before its dot, in eight
// lower-case hexadecimal digits: it catches damage, and proves nothing.
//
// Where the carrier's layout at a service is not 0, "~LAYOUT" follows that MAC, in
// decimal, and the MAC also covers it, as four big-endian bytes after the claims.
// A program that knows nothing of layouts takes it for a part of the MAC, and passes it on.
package token

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
)

const (
	// Prefix starts every token, for secret scanners. Its digit is the format's version.
	Prefix = "rft1_"
	// Authority is the audience whose MAC lets a token spawn.
	Authority = "authority"
	// MaxLen is the longest token, in bytes.
	MaxLen = 8192

	macBytes    = 16
	macChars    = 22
	layoutChars = 1 + 10
	trailerLen  = 1 + 8
	scopedKeys  = 1 << 15
	headerBytes = 8 + 2 + 2
	claimsBytes = headerBytes + 7 + ident.MaxRootName + 4
)

var encoding = base64.RawURLEncoding.Strict()

// Claims is what a token says. In binary it is the fields in this order,
// big-endian, with the carrier as its key.
type Claims struct {
	Cluster    [8]byte
	Generation uint16
	KeyID      uint16
	Carrier    ident.Carrier
	// ScopedKeys says that the id of the carrier's birth root was first created at cluster version 3 or later.
	// It decides how a guard derives upstream keys. In binary it is the top bit of Generation.
	ScopedKeys bool
	// Caveats is empty unless the carrier has a scope. A program that knows nothing of them finds the token damaged.
	Caveats Caveats
}

func (c Claims) append(b []byte) []byte {
	if c.ScopedKeys {
		c.Generation |= scopedKeys
	}
	b = binary.BigEndian.AppendUint16(append(b, c.Cluster[:]...), c.Generation)
	return append(c.Carrier.AppendKey(binary.BigEndian.AppendUint16(b, c.KeyID)), c.Caveats...)
}

// decode reports whether the text is well-formed claims.
func (c *Claims) decode(encoded string) bool {
	var onStack [claimsBytes]byte
	b := onStack[:]
	if size := encoding.DecodedLen(len(encoded)); size > len(b) {
		b = make([]byte, size)
	}
	n, err := encoding.Decode(b, codec.BytesOf(encoded))
	if err != nil || n < headerBytes {
		return false
	}
	c.Cluster = [8]byte(b[:8])
	c.Generation, c.KeyID = binary.BigEndian.Uint16(b[8:]), binary.BigEndian.Uint16(b[10:])
	c.Generation, c.ScopedKeys = c.Generation&^scopedKeys, c.Generation&scopedKeys != 0
	end := min(headerBytes+ident.RootLen(b[headerBytes:n])+4, n)
	c.Carrier = ident.CarrierFromKey(b[headerBytes:end])
	if end < n {
		c.Caveats = Caveats(b[end:n])
	}
	return c.Carrier.Birth != "" && (end == n || c.Caveats.isWellFormed())
}

// Token is a well-formed token. Nothing in it is verified.
type Token struct {
	Claims
	head string // prefix and claims
	macs string // ".AUDIENCE~MAC", repeated
}

// Parse checks a token's form and checksum. Its error is UNAUTHENTICATED or TOO_LARGE.
func Parse(text string) (Token, error) {
	if len(text) > MaxLen {
		return Token{}, reason.TooLarge.Errorf(
			"the token has %d bytes, and none is longer than %d; send the token as it was issued", len(text), MaxLen)
	}
	if !strings.HasPrefix(text, Prefix) {
		return Token{}, reason.Unauthenticated.Errorf(
			"the token is missing or does not start with %q; send the token that Spawn returned", Prefix)
	}
	body := text[:max(len(text)-trailerLen, 0)]
	dot := strings.IndexByte(body, '.')
	var trailer [trailerLen]byte
	if dot < 0 || text[len(body):] != string(appendChecksum(trailer[:0], body)) {
		return Token{}, errDamaged
	}
	t := Token{head: body[:dot], macs: body[dot:]}
	if !t.decode(body[len(Prefix):dot]) {
		return Token{}, errDamaged
	}
	return t, nil
}

var errDamaged = reason.Unauthenticated.Errorf("the token is cut short or altered; send it whole, as it was issued")

// Audiences yields each audience that the token has a MAC for, with that MAC as text.
func (t Token) Audiences() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for part := range strings.SplitSeq(strings.TrimPrefix(t.macs, "."), ".") {
			if audience, mac, ok := strings.Cut(part, "~"); ok && !yield(audience, mac) {
				return
			}
		}
	}
}

// Layout returns the layout that the token names for a service.
func (t Token) Layout(service string) ident.Layout {
	rest := t.macs
	mac, _ := t.mac(service, &rest) // A token that lacks the service names no layout.
	return layoutIn(mac)
}

// layoutIn reads the layout after a MAC. Verify refuses every spelling but Mint's.
func layoutIn(mac string) ident.Layout {
	if len(mac) <= macChars+1 {
		return 0
	}
	layout, _ := strconv.ParseUint(mac[macChars+1:], 10, 32)
	return ident.Layout(layout)
}

// Narrow returns the token with only the MACs of the given audiences. It is
// FORBIDDEN to name one that the token lacks.
func (t Token) Narrow(audiences ...string) (string, error) {
	if len(audiences) == 0 {
		return "", reason.Invalid.Errorf("a token needs at least one audience; name a service")
	}
	out := append(make([]byte, 0, len(t.head)+len(audiences)*(macChars+18)+trailerLen), t.head...)
	rest := t.macs
	for i, audience := range audiences {
		mac, err := t.mac(audience, &rest)
		if err != nil {
			return "", err
		}
		if !slices.Contains(audiences[:i], audience) {
			out = append(appendAudience(out, audience), mac...)
		}
	}
	return withChecksum(out), nil
}

// mac looks in rest first, and leaves in it what follows the MAC. Audiences that
// are asked for in the token's own order therefore cost one pass between them.
func (t Token) mac(audience string, rest *string) (string, error) {
	for _, macs := range [...]string{*rest, t.macs} {
		for macs != "" {
			part := macs[1:]
			if dot := strings.IndexByte(part, '.'); dot >= 0 {
				part = part[:dot]
			}
			macs = macs[1+len(part):]
			if n := len(audience); n < len(part) && part[n] == '~' && part[:n] == audience {
				*rest = macs
				return part[n+1:], nil
			}
		}
	}
	switch {
	case audience == Authority:
		return "", reason.Forbidden.Errorf(
			"this token has been narrowed and cannot spawn; use the carrier's whole token")
	case t.Carrier.Ordinal == 0:
		return "", reason.Forbidden.Errorf("a root's token only spawns; spawn a carrier and use its token")
	}
	return "", reason.Forbidden.Errorf(
		"this token does not cover the service %.60q; use a carrier whose services include it", audience)
}

func appendAudience(b []byte, audience string) []byte {
	return append(append(append(b, '.'), audience...), '~')
}

func appendChecksum(b []byte, body string) []byte {
	var sum [4]byte
	binary.BigEndian.PutUint32(sum[:], crc32.ChecksumIEEE(codec.BytesOf(body)))
	return hex.AppendEncode(append(b, '.'), sum[:])
}

// withChecksum adds the checksum and takes ownership of b.
func withChecksum(b []byte) string {
	b = appendChecksum(b, codec.View(b))
	return codec.View(b)
}
