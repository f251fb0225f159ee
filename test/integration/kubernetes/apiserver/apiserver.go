//go:build integration

// Package apiserver gives a test a real kube-apiserver and etcd on loopback. ../setup.sh installs the programs.
package apiserver

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// Server is a kube-apiserver that checks roles.
type Server struct {
	// URL is also the issuer of its ServiceAccount tokens.
	URL string
	// CAFile verifies its certificate, and Kubeconfig is its administrator's.
	CAFile, Kubeconfig string

	dir, programs string
}

const kubeconfig = `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
	"clusters": [{"name": "test", "cluster": {"server": %q, "certificate-authority": %q}}],
	"users": [{"name": "admin", "user": {"token": %q}}],
	"contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin", "namespace": "default"}}]}`

// Start returns a server that is ready, and stops it when the test ends.
func Start(t testing.TB) *Server {
	top := must.Get(exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/rootfence/rootfence").Output())
	dir, port, token := t.TempDir(), localtest.Port(t), rand.Text()
	s := &Server{
		URL: fmt.Sprint("https://127.0.0.1:", port), CAFile: filepath.Join(dir, "apiserver.crt"),
		Kubeconfig: filepath.Join(dir, "kubeconfig"), dir: dir,
		programs: filepath.Join(strings.TrimSpace(string(top)), "test/integration/kubernetes/.venv/bin"),
	}
	key := x509.MarshalPKCS1PrivateKey(must.Get(rsa.GenerateKey(rand.Reader, 2048)))
	for name, content := range map[string][]byte{
		"accounts.pem": pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: key}),
		"tokens.csv":   []byte(token + ",admin,admin,system:masters\n"),
		"kubeconfig":   fmt.Appendf(nil, kubeconfig, s.URL, s.CAFile, token),
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	etcd, peers := "http://"+localtest.Address(t), "http://"+localtest.Address(t)
	s.Serve(t, "etcd", "--data-dir=etcd", "--unsafe-no-fsync", "--listen-client-urls="+etcd,
		"--advertise-client-urls="+etcd, "--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers,
		"--initial-cluster=default="+peers)
	localtest.Eventually(t, func() error {
		_, err := s.Run(t.Context(), "etcdctl", "--endpoints="+etcd, "endpoint", "health")
		return err
	})
	s.Serve(t, "kube-apiserver", "--etcd-servers="+etcd, "--cert-dir=.", fmt.Sprint("--secure-port=", port),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--service-cluster-ip-range=10.96.0.0/24", "--authorization-mode=RBAC", "--token-auth-file=tokens.csv",
		"--service-account-issuer="+s.URL, "--service-account-jwks-uri="+s.URL+"/openid/v1/jwks",
		"--service-account-key-file=accounts.pem", "--service-account-signing-key-file=accounts.pem")
	s.Await(t, "get", "--raw=/readyz")
	s.Await(t, "get", "namespace", "default")
	return s
}

// command inherits no environment, so that the program knows of no other cluster.
func (s *Server) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(s.programs, program), args...)
	command.Env = []string{"HOME=" + s.dir, "KUBECONFIG=" + s.Kubeconfig}
	return command
}

// Serve runs one of the installed programs until the test ends.
func (s *Server) Serve(t testing.TB, program string, args ...string) {
	life, stop := context.WithCancel(context.Background())
	command, log := s.command(life, program, args...), must.Get(os.Create(filepath.Join(s.dir, program+".log")))
	command.Dir, command.Stdout, command.Stderr = s.dir, log, log
	t.Cleanup(func() {
		stop()
		_ = command.Wait() // It was killed.
		if log.Close(); t.Failed() {
			t.Logf("the log of %s ends with:\n%s", program, local.Tail(log.Name()))
		}
	})
	if err := command.Start(); err != nil {
		t.Fatalf("%v; run test/integration/kubernetes/setup.sh", err)
	}
}

// Run runs one of the installed programs, such as kubectl or helm, as the administrator, and returns its output.
func (s *Server) Run(ctx context.Context, program string, args ...string) (string, error) {
	var complaints strings.Builder
	command := s.command(ctx, program, args...)
	command.Stderr = &complaints
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, &complaints)
	}
	return strings.TrimSpace(string(out)), err
}

// Kubectl returns the output of a command that must succeed.
func (s *Server) Kubectl(t testing.TB, args ...string) string {
	t.Helper()
	out, err := s.Run(t.Context(), "kubectl", args...)
	must.Do(t, err)
	return out
}

// Await runs kubectl until it succeeds.
func (s *Server) Await(t testing.TB, args ...string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		_, err := s.Run(t.Context(), "kubectl", args...)
		return err
	})
}
