package config_test

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestPEMFilesAsPeopleSaveThem(t *testing.T) {
	dir, _ := written(t, described(3))
	identity, _, err := must.Get(config.Load(config.SettingsPath(dir, "mail-0"))).Keys.TLS()
	if err != nil {
		t.Fatal(err)
	}
	block := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	leaf, ca := block("CERTIFICATE", identity.Certificate[0]), string(must.Get(os.ReadFile(filepath.Join(dir,
		"ca.pem"))))
	key := block("PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(identity.PrivateKey)))
	save := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for name, respell := range map[string]func(string) string{
		"a byte-order mark on each part": func(text string) string {
			return strings.ReplaceAll(text, "-----B", "\ufeff-----B")
		},
		"CRLF":     func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
		"CR":       func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"indented": func(text string) string { return strings.ReplaceAll(text, "\n", "\n    ") },
		"UTF-16": func(text string) string {
			return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
		},
	} {
		got, err := config.ReadKeyPair(save(respell(leaf+ca)), save(respell(key)))
		if err != nil || len(got.Certificate) != 2 {
			t.Errorf("%s: got a chain of %d and %v, want 2", name, len(got.Certificate), err)
		}
	}
	_, err = config.ReadKeyPair(save(leaf), save(block("ENCRYPTED PRIVATE KEY", []byte("sealed"))))
	wantError(t, err, "needs a passphrase")
}
