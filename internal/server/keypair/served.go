package keypair

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/internal/server/config"
)

// A certificate is reported once it has less than expiryWarning left, and less than a tenth of its life.
const expiryWarning = 14 * 24 * time.Hour

// Served is the certificates that a node or an edge shows. It is safe for concurrent use.
type Served struct {
	// identity is from keys.json, and expiry the sooner of its own and its CA's.
	identity tls.Certificate
	expiry   time.Time
	// Issuer is the digest of its CA.
	Issuer string
	// files and pair are nil if clients are shown the identity too.
	files *config.ClientTLS
	pair  *Files
}

// Serve loads the certificates. Without files, clients are shown the one in the keys.
func Serve(keys *config.Keys, files *config.ClientTLS) (*Served, error) {
	identity, _, err := keys.TLS()
	if err != nil {
		return nil, err
	}
	all := &Served{identity: identity}
	if all.Issuer, all.expiry, err = keys.Issuer(); err != nil {
		return nil, err
	}
	if files == nil || files.CertificateFile == "" {
		return all, nil
	}
	all.files = files
	if all.pair, err = Load(files.CertificateFile, files.KeyFile); err != nil {
		return nil, fmt.Errorf("reading the client port's certificate: %w; check tls.certificateFile and tls.keyFile",
			err)
	}
	return all, nil
}

// KeepCurrent takes up renewed files until ctx ends.
func (c *Served) KeepCurrent(ctx context.Context, warn func(message string, args ...any)) {
	if c.files != nil {
		c.pair.KeepCurrent(ctx, func(err error) {
			warn("the client port keeps its last certificate, since the files cannot be used", "error", err)
		})
	}
}

// served returns the certificate that clients are shown.
func (c *Served) served() *tls.Certificate {
	if c.files == nil {
		return &c.identity
	}
	return c.pair.Current()
}

// ForClients returns the configuration of a client port.
func (c *Served) ForClients() *tls.Config {
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.served(), nil }
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: current}
}

// FirstExpiry returns when the first of the certificates in use expires.
func (c *Served) FirstExpiry() time.Time {
	if served := c.served().Leaf.NotAfter; served.Before(c.expiry) {
		return served
	}
	return c.expiry
}

// Problems names each certificate that has expired, or soon will. The process is named as in "node a1".
func (c *Served) Problems(process string, now time.Time) (problems []string) {
	check := func(which string, from, until time.Time, remedy string) {
		if left := until.Sub(now); left < min(expiryWarning, until.Sub(from)/10) {
			verb := "expires"
			if left < 0 {
				verb = "expired"
			}
			when := until.UTC().Format(time.RFC3339)
			problems = append(problems, fmt.Sprintf("%s's %s %s at %s; %s", process, which, verb, when, remedy))
		}
	}
	check("certificate in keys.json", c.identity.Leaf.NotBefore, c.expiry, "run `rootfence rotate tls`")
	if c.files != nil {
		leaf := c.served().Leaf
		check("certificate for clients", leaf.NotBefore, leaf.NotAfter, "renew "+c.files.CertificateFile)
	}
	return problems
}
