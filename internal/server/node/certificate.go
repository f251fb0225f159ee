package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/config"
)

const (
	// reloadInterval is how often the files that tls.certificateFile and tls.keyFile name are read.
	reloadInterval = time.Second
	// A certificate is reported once it has less than expiryWarning left, and less than a tenth of its life.
	expiryWarning = 14 * 24 * time.Hour
)

// certificates is what a node shows to its peers and its clients. It is safe for concurrent use.
type certificates struct {
	// identity is from keys.json, and expiry the sooner of its own and its CA's.
	identity tls.Certificate
	expiry   time.Time
	issuer   string
	// files is nil if clients are shown the identity too.
	files  *config.ClientTLS
	loaded atomic.Pointer[tls.Certificate]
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
	all.loaded.Store(&all.identity)
	if c.TLS == nil || c.TLS.CertificateFile == "" {
		return all, nil
	}
	all.files = c.TLS
	if err := all.reload(); err != nil {
		return nil, fmt.Errorf("reading the client port's certificate: %w; check tls.certificateFile and tls.keyFile",
			err)
	}
	return all, nil
}

func (c *certificates) reload() error {
	pair, err := config.ReadKeyPair(c.files.CertificateFile, c.files.KeyFile)
	if err == nil {
		c.loaded.Store(&pair)
	}
	return err
}

// keepCurrent takes up renewed files until ctx ends. While they do not make a pair, the last one stays in use.
func (c *certificates) keepCurrent(ctx context.Context, warn func(message string, args ...any)) {
	if c.files == nil {
		return
	}
	failing := false
	pause.Every(ctx, reloadInterval, func() {
		err := c.reload()
		if err != nil && !failing {
			warn("the client port keeps its last certificate, since the files cannot be used", "error", err)
		}
		failing = err != nil
	})
}

func (c *certificates) forClients() *tls.Config {
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.loaded.Load(), nil }
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: current}
}

// firstExpiry returns when the first of the certificates in use expires.
func (c *certificates) firstExpiry() time.Time {
	if served := c.loaded.Load().Leaf.NotAfter; served.Before(c.expiry) {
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
		leaf := c.loaded.Load().Leaf
		check("certificate for clients", leaf.NotBefore, leaf.NotAfter, "renew "+c.files.CertificateFile)
	}
	return problems
}
