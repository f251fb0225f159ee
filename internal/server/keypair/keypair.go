// Package keypair serves a TLS certificate from files that are renewed while the program runs.
package keypair

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/config"
)

// reloadInterval is how often the files are read.
const reloadInterval = time.Second

// Files is a certificate and its key. It is safe for concurrent use.
type Files struct {
	certificateFile, keyFile string
	loaded                   atomic.Pointer[tls.Certificate]
}

// Load reads the files for the first time.
func Load(certificateFile, keyFile string) (*Files, error) {
	f := &Files{certificateFile: certificateFile, keyFile: keyFile}
	if err := f.reload(); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *Files) reload() error {
	pair, err := config.ReadKeyPair(f.certificateFile, f.keyFile)
	if err == nil {
		f.loaded.Store(&pair)
	}
	return err
}

// KeepCurrent takes up renewed files until ctx ends. While they do not make a pair, the last pair stays in use,
// and unusable is called once.
func (f *Files) KeepCurrent(ctx context.Context, unusable func(error)) {
	failing := false
	pause.Every(ctx, reloadInterval, func() {
		err := f.reload()
		if err != nil && !failing {
			unusable(err)
		}
		failing = err != nil
	})
}

// Current returns the last pair that could be read.
func (f *Files) Current() *tls.Certificate { return f.loaded.Load() }
