package token

import (
	"crypto/sha256"
	stdencoding "encoding"
	"encoding/binary"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// All the MACs of a token without layouts are of the same claims. So a processor with AVX-512 makes sixteen at once,
// one in each lane of a vector. They are the plain code's MACs, bit for bit. The lanes only ever say yes: whatever
// they do not find right goes to the plain code, which decides. journal/macs-in-lanes.md has the figures.

const (
	lanes = 16
	// With fewer than minLanes MACs, the plain code is as fast.
	minLanes = 3
)

// keyStates has SHA-256's state after a key's inner pad, and then that after its outer pad.
type keyStates [16]uint32

func statesOf(key []byte) (states keyStates) {
	if len(key) > sha256.BlockSize {
		sum := sha256.Sum256(key)
		key = sum[:]
	}
	for half, pad := range []byte{0x36, 0x5c} {
		var block [sha256.BlockSize]byte
		copy(block[:], key)
		for i := range block {
			block[i] ^= pad
		}
		h := sha256.New()
		h.Write(block[:])
		// Go keeps this form stable: four bytes of magic, and then the eight words. It only writes to memory.
		state, _ := h.(stdencoding.BinaryMarshaler).MarshalBinary()
		for i := range 8 {
			states[8*half+i] = binary.BigEndian.Uint32(state[4+4*i:])
		}
	}
	return states
}

// laneGroup is what hmac16 reads.
type laneGroup struct {
	// states has each lane's keyStates, word by word.
	states [len(keyStates{})][lanes]uint32
	// places has where each lane's MAC begins in the text, and used has a bit for each lane that has a MAC.
	places [lanes]uint32
	used   uint16
}

// laneSet has the keys of a signer's last token, which the next mostly needs again.
type laneSet struct {
	id uint16
	// services has the audiences that follow the authority.
	services []string
	groups   []laneGroup
	// blanks is a token's MACs, with zeros where hmac16 writes.
	blanks []byte
	// These are room for one token's work.
	message []uint32
	text    []byte
}

// loadLanes gives the signer's lanes the keys of the authority and the services. If not, the plain code must serve.
func (k *Keyring) loadLanes(s *signer, id uint16, services []string) bool {
	set := &s.lanes
	if !hasLanes || 1+len(services) < minLanes {
		return false
	}
	if set.id == id && slices.Equal(set.services, services) {
		return true
	}
	set.id, set.services, set.groups, set.blanks = id, set.services[:0], set.groups[:0], set.blanks[:0]
	for i := range 1 + len(services) {
		name := keyName{Authority, id}
		if i > 0 {
			name.audience = services[i-1]
		}
		h := k.hashFor(s, name)
		if h == nil {
			set.services = set.services[:0]
			return false
		}
		if i > 0 {
			set.services = append(set.services, h.audience)
		}
		set.add(i%lanes, h)
	}
	return true
}

func (set *laneSet) add(lane int, h *keyedHash) {
	if lane == 0 {
		set.groups = append(set.groups, laneGroup{})
	}
	g := &set.groups[len(set.groups)-1]
	for word, value := range &h.states {
		g.states[word][lane] = value
	}
	set.blanks = appendAudience(set.blanks, h.audience)
	g.places[lane], g.used = uint32(len(set.blanks)), g.used|1<<lane
	set.blanks = append(set.blanks, make([]byte, macChars)...)
}

// appendMACs appends ".AUDIENCE~MAC" for each audience, in layout 0.
func (set *laneSet) appendMACs(b, claims []byte) []byte {
	const blockWords, lengthBytes = sha256.BlockSize / 4, 8
	blocks := (len(claims)+lengthBytes)/sha256.BlockSize + 1
	set.message = append(set.message[:0], make([]uint32, blocks*blockWords)...)
	message, whole := set.message, len(claims)/4
	for i := range whole {
		message[i] = binary.BigEndian.Uint32(claims[4*i:])
	}
	var last [4]byte
	last[copy(last[:], claims[4*whole:])] = 0x80
	message[whole] = binary.BigEndian.Uint32(last[:])
	message[len(message)-1] = uint32(8 * (sha256.BlockSize + len(claims))) // The key's pad came first.

	b = append(b, set.blanks...)
	for i := range set.groups {
		hmac16(&set.groups[i], &message[0], blocks, &b[len(b)-len(set.blanks)])
	}
	return b
}

// isWhole reports that the token has the right MACs of the authority and exactly these services, in this order.
func (k *Keyring) isWhole(s *signer, t *Token, services []string) bool {
	if len(t.macs) != macsLen(services) || !k.loadLanes(s, t.KeyID, services) {
		return false
	}
	s.lanes.text = s.lanes.appendMACs(s.lanes.text[:0], s.claims)
	return sameText(s.lanes.text, codec.BytesOf(t.macs))
}

// sameText takes the same time wherever two texts differ. They have one length, of at least eight bytes.
// crypto/subtle compares byte by byte, which takes half as long as making all the MACs.
func sameText(a, b []byte) bool {
	differs := word(a[len(a)-8:]) ^ word(b[len(a)-8:])
	for ; len(a) >= 8 && len(b) >= 8; a, b = a[8:], b[8:] {
		differs |= word(a) ^ word(b)
	}
	return differs == 0
}

func word(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }
