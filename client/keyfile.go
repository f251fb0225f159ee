package client

import (
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/reason"
)

// keyFileFresh is how long a key is used before its file is read again.
const keyFileFresh = time.Second

// keyFile follows Config.KeyFile.
type keyFile struct {
	path string

	mu     sync.Mutex
	key    string
	readAt time.Time
}

func isInNoKey(r rune) bool { return r <= ' ' || r > '~' }

// openKeyFile returns nil if the configuration names no file.
func openKeyFile(config Config) (*keyFile, error) {
	if config.KeyFile == "" {
		return nil, nil
	}
	if config.Key != "" {
		return nil, reason.Invalid.Errorf("the client has both a key and a key file; give it one of them")
	}
	f := &keyFile{path: config.KeyFile}
	if err := f.read(); err != nil {
		return nil, reason.Invalid.Errorf("the key file cannot be used: %v", err)
	}
	return f, nil
}

func (f *keyFile) read() error {
	f.readAt = time.Now()
	text, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	key := strings.TrimSpace(string(text))
	if key == "" || strings.ContainsFunc(key, isInNoKey) {
		return errors.New("it must have one key or token, and nothing else")
	}
	f.key = key
	return nil
}

func (c *Client) currentKey() string {
	f := c.keyFile
	if f == nil {
		return c.key
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) >= keyFileFresh {
		_ = f.read() // A file that is being replaced may be missing or empty, and the last key is still good.
	}
	return f.key
}
