// Package sealednote keeps former secrets in a file that only its owner's keys open, so a copy of it shows none.
package sealednote

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
)

// File is opened by any of its Keys, and written with the Active one.
type File struct {
	Path   string
	Keys   map[uint16][]byte
	Active uint16
}

func (n File) cipher(id uint16) (cipher.AEAD, error) {
	key := sha256.Sum256(slices.Concat([]byte("rootfence sealed note 1\n"), n.Keys[id]))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Save is durable once it returns nil.
func (n File) Save(note []byte) error {
	gcm, err := n.cipher(n.Active)
	if err != nil {
		return err
	}
	return atomicfile.Write(n.Path, gcm.Seal(nil, nil, note, nil), 0o600)
}

// Load takes a file that no key opens for none, as on an empty disk: it is from before the keys were replaced.
func (n File) Load() ([]byte, error) {
	sealed, err := os.ReadFile(n.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w; mend the file, or delete it and lose the former secrets that only it has", err)
	}
	for id := range n.Keys {
		gcm, err := n.cipher(id)
		if err != nil {
			return nil, err
		}
		note, err := gcm.Open(nil, nil, sealed, nil)
		if err != nil {
			continue
		}
		if id != n.Active {
			// That key may be retired at the next start. A failure is met again at the next Save.
			_ = n.Save(note)
		}
		return note, nil
	}
	slog.Warn("no key opens the note of former secrets, so those that only it has are not masked", "path", n.Path)
	return nil, nil
}
