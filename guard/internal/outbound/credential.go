package outbound

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/internal/base/textfile"
)

const (
	maxCredentialFile = 32 << 10
	// minSecret keeps a short value, which honest answers may hold by chance, from being masked.
	minSecret = 12
)

// Credential is the headers that an upstream trusts.
type Credential struct {
	header  http.Header
	secrets [][]byte
}

// readCredential reads a file of "Name: value" lines. Its errors never quote the file.
func readCredential(path string, user *url.Userinfo) (*Credential, error) {
	c := &Credential{header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		c.add("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
		c.addSecret(password)
	}
	if path == "" {
		return c, nil
	}
	text, err := textfile.Read(path, maxCredentialFile)
	if err != nil {
		return nil, fmt.Errorf("reading the upstream's credential: %w", err)
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, fmt.Errorf("%s is empty; write a header in it, such as \"Authorization: Bearer SECRET\"", path)
	}
	for i, line := range strings.Split(string(text), "\n") {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		switch value = strings.TrimSpace(value); {
		case strings.TrimSpace(line) == "":
		case value == "" || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value):
			return nil, fmt.Errorf("line %d of %s is not a header; write it like \"Authorization: Bearer SECRET\"", i+1, path)
		case c.header.Get(name) != "":
			return nil, fmt.Errorf("line %d of %s sets a header that an earlier line or the URL's user has set; keep one", i+1, path)
		default:
			c.add(name, value)
		}
	}
	return c, nil
}

func (c *Credential) add(name, value string) {
	c.header.Set(name, value)
	// What comes before the last space is a scheme, such as "Bearer".
	c.addSecret(value[strings.LastIndexByte(value, ' ')+1:])
}

func (c *Credential) addSecret(secret string) {
	if len(secret) >= minSecret {
		c.secrets = append(c.secrets, []byte(secret))
	}
}

// Mask overwrites each literal copy of the credential with asterisks, for an upstream that quotes its requests. It returns text.
func (c *Credential) Mask(text []byte) []byte {
	for _, secret := range c.secrets {
		for rest := text; ; {
			at := bytes.Index(rest, secret)
			if at < 0 {
				break
			}
			rest = rest[at+copy(rest[at:], bytes.Repeat([]byte("*"), len(secret))):]
		}
	}
	return text
}
