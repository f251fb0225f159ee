package authorityapi

import (
	"crypto/aes"
	"crypto/cipher"
	"math"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// A list of roots goes on after the last one that a shard has looked at, which may be another issuer's. So a limited
// key gets that place encrypted. Such a cursor has the id of the master key, plus one, as its number.

const (
	// cursorAudience is no service's name.
	cursorAudience = "\npage tokens"
	// cursorBytes has room for any root's key, and hides its length.
	cursorBytes = ident.MaxRootName + 16
)

// cursorBox returns nil if the node lacks the master key.
func (a *Server) cursorBox(id uint16) cipher.AEAD {
	master := a.config.Keyring.Masters[id]
	if master == nil {
		return nil
	}
	block, err := aes.NewCipher(token.DeriveKey(master, cursorAudience))
	if err != nil {
		panic(err)
	}
	box, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err)
	}
	return box
}

// sealCursor hides from a limited key the root at which a page ended, which may be another issuer's.
func (a *Server) sealCursor(limit reach, at relay.Cursor) relay.Cursor {
	if limit == nil || len(at.Key) == 0 {
		return at
	}
	id, padded := a.config.Keyring.Active, make([]byte, cursorBytes)
	copy(padded, codec.AppendBytes(nil, at.Key))
	return relay.Cursor{Number: uint64(id) + 1, Key: a.cursorBox(id).Seal(nil, nil, padded, nil)}
}

func (a *Server) openCursor(at relay.Cursor) (relay.Cursor, error) {
	if at.Number == 0 {
		return at, nil
	}
	if box := a.cursorBox(uint16(at.Number - 1)); box != nil && at.Number-1 <= math.MaxUint16 {
		if padded, err := box.Open(nil, nil, at.Key, nil); err == nil {
			in := codec.Reader{Rest: padded}
			return relay.Cursor{Key: in.Bytes()}, nil
		}
	}
	return at, reason.Invalid.Errorf("pageToken is damaged, or its key has been retired; start again without one")
}
