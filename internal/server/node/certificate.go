package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/keypair"
)

// A certificate is reported once it has less than expiryWarning left, and less than a tenth of its life.
const expiryWarning = 14 * 24 * time.Hour

// certificates is what a node shows to its peers and its clients. It is safe for concurrent use.
type certificates struct {
	// identity is from keys.json, and expiry the sooner of its own and its CA's.
	identity tls.Certificate
	expiry   time.Time
	issuer   string
	// files and pair are nil if clients are shown the identity too.
	files *config.ClientTLS
	pair  *keypair.Files
}

func loadCertificates(c *config.Node) (*certificates, error) {
	identity, _, err := c.Keys.TLS()
	if err != nil {
		return nil, err
	}
	all := &certificates{identity: identity}
	if all.issuer, all.expiry, err = c.Keys.Issuer(); err != nil {
		return nil, err
	}
	if c.TLS == nil || c.TLS.CertificateFile == "" {
		return all, nil
	}
	all.files = c.TLS
	if all.pair, err = keypair.Load(c.TLS.CertificateFile, c.TLS.KeyFile); err != nil {
		return nil, fmt.Errorf("reading the client port's certificate: %w; check tls.certificateFile and tls.keyFile",
			err)
	}
	return all, nil
}

// keepCurrent takes up renewed files until ctx ends.
func (c *certificates) keepCurrent(ctx context.Context, warn func(message string, args ...any)) {
	if c.files != nil {
		c.pair.KeepCurrent(ctx, func(err error) {
			warn("the client port keeps its last certificate, since the files cannot be used", "error", err)
		})
	}
}

// served returns the certificate that clients are shown.
func (c *certificates) served() *tls.Certificate {
	if c.files == nil {
		return &c.identity
	}
	return c.pair.Current()
}

func (c *certificates) forClients() *tls.Config {
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.served(), nil }
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: current}
}

// firstExpiry returns when the first of the certificates in use expires.
func (c *certificates) firstExpiry() time.Time {
	if served := c.served().Leaf.NotAfter; served.Before(c.expiry) {
		return served
	}
	return c.expiry
}

// problems names each certificate that has expired, or soon will.
func (c *certificates) problems(node string, now time.Time) (problems []string) {
	check := func(which string, from, until time.Time, remedy string) {
		if left := until.Sub(now); left < min(expiryWarning, until.Sub(from)/10) {
			verb := "expires"
			if left < 0 {
				verb = "expired"
			}
			when := until.UTC().Format(time.RFC3339)
			problems = append(problems, fmt.Sprintf("node %s's %s %s at %s; %s", node, which, verb, when, remedy))
		}
	}
	check("certificate in keys.json", c.identity.Leaf.NotBefore, c.expiry, "run `rootfence rotate tls`")
	if c.files != nil {
		leaf := c.served().Leaf
		check("certificate for clients", leaf.NotBefore, leaf.NotAfter, "renew "+c.files.CertificateFile)
	}
	return problems
}
