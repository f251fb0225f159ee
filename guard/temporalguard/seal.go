package temporalguard

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/reason"
)

// A sealed token is a nonce, then AES-256-GCM's output. The nonce binds it to one workflow id, in a way that earlier
// releases, whose nonces were random, pass over: its first bytes are a MAC of the token, which says that the rest are
// a MAC of the token and the id. Two tokens share a nonce no more often than by chance.
const nonceSize, markSize = 12, 5

var errCopied = reason.Forbidden.Errorf("this header was made for another workflow; start the workflow with WithParent")

type key struct {
	gcm      cipher.AEAD
	nonceKey [sha256.Size]byte
}

func newKey(secret string) (key, error) {
	digest := sha256.Sum256([]byte("rootfence temporal 1\n" + secret))
	block, err := aes.NewCipher(digest[:])
	if err != nil {
		return key{}, fmt.Errorf("making a cipher: %w", err)
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return key{}, fmt.Errorf("making a cipher: %w", err)
	}
	return key{gcm, sha256.Sum256([]byte("rootfence temporal nonce 1\n" + secret))}, nil
}

func (k key) nonce(token, workflowID string) []byte {
	mac := func(text string) []byte {
		h := hmac.New(sha256.New, k.nonceKey[:])
		h.Write([]byte(text))
		return h.Sum(nil)
	}
	return slices.Concat(mac(token)[:markSize], mac(token + "\n" + workflowID)[:nonceSize-markSize])
}

// seal returns a lineage with the first workflow's token, which only the last workflow can use.
func (f *Fence) seal(token string, workflows ...string) lineage {
	l := lineage{Workflows: workflows}
	nonce := f.keys[0].nonce(token, l.workflowID())
	l.Sealed = f.keys[0].gcm.Seal(slices.Clone(nonce), nonce, []byte(token), nil)
	return l
}

// open returns the token of the lineage's first workflow.
func (f *Fence) open(l lineage) (string, error) {
	at := min(len(l.Sealed), nonceSize)
	nonce, box := l.Sealed[:at], l.Sealed[at:]
	for _, k := range f.keys {
		if at < nonceSize {
			break
		}
		token, err := k.gcm.Open(nil, nonce, box, nil)
		if err != nil {
			continue
		}
		want := k.nonce(string(token), l.workflowID())
		if hmac.Equal(nonce[:markSize], want[:markSize]) && !hmac.Equal(nonce, want) {
			return "", errCopied
		}
		return string(token), nil
	}
	return "", reason.Unauthenticated.Errorf(
		"no secret of this process opens the workflow's token; give it the secret that the workflow was started with")
}
