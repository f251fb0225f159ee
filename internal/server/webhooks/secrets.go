package webhooks

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/rootfence/rootfence/internal/server/config"
)

const (
	secretPrefix = "whsec_"
	// minSecret is the specification's least size, in bytes.
	minSecret = 24
	// maxSecrets leaves room for a rotation.
	maxSecrets = 4
)

// SecretPath returns the file of a webhook's secrets, given the directory of a node's node.json.
func SecretPath(dir, webhook string) string { return filepath.Join(dir, "webhooks", webhook+".secret") }

// NewSecret draws a secret, in the spelling that receivers' libraries take.
func NewSecret() string {
	key := make([]byte, 32)
	rand.Read(key)
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

// readSecrets reads a file with one secret to a line. Its errors never quote the file.
func readSecrets(dir, webhook string) (secrets []*standard.Webhook, err error) {
	path := SecretPath(dir, webhook)
	lines, err := config.ReadSecretLines(path)
	if err != nil {
		return nil, err
	}
	if len(lines) > maxSecrets {
		return nil, fmt.Errorf("%s has %d secrets; keep at most %d", path, len(lines), maxSecrets)
	}
	for _, line := range lines {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(line, secretPrefix))
		if err != nil || len(key) < minSecret {
			return nil, fmt.Errorf("a line of %s is not %s and at least %d bytes in base64; "+
				"`rootfence webhook secret` draws one", path, secretPrefix, minSecret)
		}
		secret, err := standard.NewWebhookRaw(key)
		if err != nil {
			return nil, err
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}
