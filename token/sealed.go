package token

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// SealedPrefix starts a sealed token, which is no credential:
//
//	rfs1_CLAIMS.LAYOUT.BOX
//
// BOX is the whole token under AES-256-GCM, with a key that is derived from one service's MAC. So the token's holder
// can seal it with no further secret, and only that service's sink, which can compute the MAC, can open it.
const SealedPrefix = "rfs1_"

var errNotOpened = reason.Unauthenticated.Errorf(
	"the sealed token is damaged, or was sealed for another service or cluster; seal the carrier's token again")

// Seal returns the token in a form that can be stored where others read. Keyring.Open undoes it.
func (t Token) Seal(service string) (string, error) {
	rest := t.macs
	mac, err := t.mac(service, &rest)
	if err != nil {
		return "", err
	}
	box := boxFor(mac).Seal(nil, nil, []byte(withChecksum([]byte(t.head+t.macs))), nil)
	return SealedPrefix + t.head[len(Prefix):] + "." + strconv.FormatUint(uint64(layoutIn(mac)), 10) + "." +
		encoding.EncodeToString(box), nil
}

// Open returns the token that was sealed for the service. Only somebody who held its MAC can have sealed one.
func (k *Keyring) Open(sealed, service string) (string, error) {
	text, isSealed := strings.CutPrefix(sealed, SealedPrefix)
	parts := strings.SplitN(text, ".", 3)
	if !isSealed || len(parts) != 3 || len(sealed) > 2*MaxLen {
		return "", errNotOpened
	}
	var claims Claims
	layout, layoutErr := strconv.ParseUint(parts[1], 10, 32)
	box, boxErr := encoding.DecodeString(parts[2])
	if !claims.decode(parts[0]) || layoutErr != nil || boxErr != nil {
		return "", errNotOpened
	}
	if err := k.checkClaims(claims); err != nil {
		return "", err
	}
	s := k.signer(claims)
	defer k.signers.Put(s)
	mac := k.appendMAC(nil, s, service, ident.Layout(layout), claims.KeyID)
	opened, err := boxFor(string(mac)).Open(nil, nil, box, nil)
	if err != nil || len(mac) == 0 {
		return "", errNotOpened
	}
	return string(opened), nil
}

func boxFor(mac string) cipher.AEAD {
	key := sha256.Sum256([]byte("rootfence sealed token v1\x00" + mac))
	// Neither call can fail with a key of this size.
	block, _ := aes.NewCipher(key[:])
	box, _ := cipher.NewGCMWithRandomNonce(block)
	return box
}
