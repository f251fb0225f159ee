package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestTheGatewayServesARenewedCertificate(t *testing.T) {
	dir := t.TempDir()
	f := gatewayFlags{listen: "127.0.0.1:0", certificateFile: filepath.Join(dir, "c"), keyFile: filepath.Join(dir, "k")}
	f.Log = slog.New(slog.DiscardHandler)
	// issue returns a client's settings that trust only the new certificate.
	issue := func(serial int64) *tls.Config {
		public, private, err := ed25519.GenerateKey(nil)
		must.Do(t, err)
		template := &x509.Certificate{
			SerialNumber: big.NewInt(serial), DNSNames: []string{"gateway.test"}, NotAfter: time.Now().Add(time.Hour),
		}
		issued := must.Get(x509.CreateCertificate(rand.Reader, template, template, public, private))
		key := must.Get(x509.MarshalPKCS8PrivateKey(private))
		must.Do(t, os.WriteFile(f.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
		text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issued})
		must.Do(t, os.WriteFile(f.certificateFile, text, 0o600))
		trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "gateway.test"}
		trust.RootCAs.AppendCertsFromPEM(text)
		return trust
	}
	first := issue(1)
	listener, _, err := f.open(t.Context())
	must.Do(t, err)
	server := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	shakeHands := func(trust *tls.Config) error {
		conn, err := (&tls.Dialer{Config: trust}).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			return fmt.Errorf("the gateway serves another certificate: %w", err)
		}
		return conn.Close()
	}
	must.Do(t, shakeHands(first))
	renewed := issue(2)
	localtest.Eventually(t, func() error { return shakeHands(renewed) })
}
