package node_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

// writeCertificate writes a self-signed pair of 90 days' life, and returns a pool that trusts it.
func writeCertificate(t *testing.T, files *config.ClientTLS, expiry time.Time) *x509.CertPool {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	template := &x509.Certificate{
		NotBefore: expiry.AddDate(0, 0, -90), NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate := must.Get(x509.CreateCertificate(rand.Reader, template, template, public, private))
	key := must.Get(x509.MarshalPKCS8PrivateKey(private))
	check(
		t,
		os.WriteFile(
			files.CertificateFile,
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
			0o600,
		),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600),
	)
	pool := x509.NewCertPool()
	pool.AddCert(must.Get(x509.ParseCertificate(certificate)))
	return pool
}

// servesUntil returns an error unless the node shows the pool's certificate, and its metric has that expiry.
func servesUntil(url string, pool *x509.CertPool, expiry time.Time) error {
	security := &tls.Config{RootCAs: pool, Time: func() time.Time { return expiry.Add(-time.Hour) }}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: security, DisableKeepAlives: true}}
	reply, err := web.Get(url + "/metrics")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	want := "rootfence_certificate_expiry_timestamp_seconds " + strconv.FormatFloat(float64(expiry.Unix()), 'g', -1, 64)
	if !strings.Contains(string(metrics), want) {
		return fmt.Errorf("the metrics lack %q", want)
	}
	return err
}

func TestAnExpiringCertificateIsReportedAndARenewedOneIsServed(t *testing.T) {
	t.Parallel()
	spec := local.Spec{Colocate: true, Shards: 1, TLS: true, Services: []local.Service{local.StandIn("tickets")}}
	cluster := localtest.Start(t, spec)
	n, dir := cluster.File.Nodes[2], t.TempDir()
	var settings config.Settings
	check(t, config.ReadJSON(n.Config, &settings))
	settings.TLS = &config.ClientTLS{
		CertificateFile: filepath.Join(dir, "tls.crt"),
		KeyFile:         filepath.Join(dir, "tls.key"),
	}
	writeCertificate(t, settings.TLS, time.Now())
	check(t, config.WriteJSON(n.Config, &settings), cluster.Restart(n.Name))

	operator := localtest.Connect(t, cluster.File).Cluster(client.Options{Node: "authority-0"})
	for _, c := range []struct {
		days    int
		problem string
	}{
		{3, "node authority-2's certificate for clients expires at"},
		{-1, "node authority-2's certificate for clients expired at"},
		{60, ""},
	} {
		expiry := time.Now().AddDate(0, 0, c.days)
		pool := writeCertificate(t, settings.TLS, expiry)
		localtest.Eventually(t, func() error { return servesUntil(n.URL, pool, expiry) })
		localtest.Eventually(t, func() error {
			health, err := operator.GetHealth(t.Context(), &apiv1.GetHealthRequest{})
			said := strings.Join(health.GetProblems(), "\n")
			if !strings.HasPrefix(said, c.problem) || c.problem == "" && said != "" {
				return fmt.Errorf("with %d days left, the problems are %q", c.days, said)
			}
			return err
		})
	}
}

func TestTooFewOpenFilesAreRefusedAtTheStart(t *testing.T) {
	t.Parallel()
	cluster := startTickets(t)
	n := cluster.File.Nodes[0]
	check(t, cluster.Kill(n.Name))
	limited := exec.CommandContext(
		t.Context(),
		"/bin/sh",
		append([]string{"-c", `ulimit -n 96 && exec "$@"`, "sh"}, n.Argv...)...)
	output, err := limited.CombinedOutput()
	said := string(output)
	if err == nil || !strings.Contains(said, "at least 1024 open files, and has 96") ||
		strings.Contains(said, "repair") {
		t.Errorf("the node ended with %v: %s", err, said)
	}
}
