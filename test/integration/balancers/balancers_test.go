//go:build integration

// Package balancers puts edges, and an API, behind the load balancers' configurations in the manual.
package balancers

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

// nginxFrame is what a distribution's own nginx.conf would have around the page's part.
const nginxFrame = `daemon off; master_process off; pid pid; error_log stderr; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
scgi_temp_path .; %s }`

var example = regexp.MustCompile("(?s)```(haproxy|nginx)\n(.*?)```")

// balance runs a balancer with the page's configuration, and returns its address.
func balance(t *testing.T, f *fleet.Fleet, program, text string) string {
	ports, claim, err := local.ClaimPorts(1)
	must.Do(t, err)
	t.Cleanup(func() { claim.Close() })
	dir, edges, address := t.TempDir(), f.Cluster.File.Edges, fmt.Sprint("127.0.0.1:", ports.First)
	identity := must.Get(config.LoadEdge(edges[0].Config)).Keys.Identity
	text = strings.NewReplacer(
		"fence-a:7408", strings.TrimPrefix(edges[0].URL, "https://"),
		"fence-b:7408", strings.TrimPrefix(edges[1].URL, "https://"),
		"*:443", address, "/etc/fence/ca.pem", f.Cluster.File.CAFile, "/etc/fence", dir,
	).Replace(text)
	must.Do(t, os.WriteFile(filepath.Join(dir, "site.pem"), []byte(identity.Certificate+identity.Key), 0o600))
	run(t, program, dir, text)
	return address
}

func run(t *testing.T, program, dir, text string) {
	path := filepath.Join(dir, "balancer.conf")
	args := []string{"-db", "-n", "100", "-f", path}
	if program == "nginx" {
		text, args = fmt.Sprintf(nginxFrame, text), []string{"-e", "stderr", "-p", dir, "-c", path}
	}
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	command := exec.CommandContext(t.Context(), "/usr/sbin/"+program, args...)
	command.Stderr = t.Output()
	must.Do(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func commitJSON(web *http.Client, url string, commit *apiv1.CommitRequest) error {
	body := bytes.NewReader(must.Get(protojson.Marshal(commit)))
	reply, err := web.Post(url+apiv1.Sink_Commit_FullMethodName, "application/json", body)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); !bytes.Contains(text, []byte(`"receipt"`)) {
		return fmt.Errorf("%s: %s", reply.Status, text)
	}
	return nil
}

// configurations returns the text, the program and the configuration of each of the page's examples.
func configurations(t *testing.T) [][]string {
	page := must.Get(os.ReadFile(filepath.Join(guides.Root(t), "docs", "edges.md")))
	examples := example.FindAllStringSubmatch(string(page), -1)
	if len(examples) != 3 {
		t.Fatalf("the page has %d configurations", len(examples))
	}
	return examples
}

func TestCallersKeepToTheBalancerWhileAnEdgeDies(t *testing.T) {
	f := fleet.Start(t, local.Spec{TLS: true, Shards: 1, Edges: 2, Services: fleet.StandIns("payments")})
	for i, found := range configurations(t) {
		root := fmt.Sprint(found[1], i)
		t.Run(root, func(t *testing.T) { liveAndRevoke(t, f, balance(t, f, found[1], found[2]), root) })
	}
}

func liveAndRevoke(t *testing.T, f *fleet.Fleet, address, root string) {
	ctx, url, access := f.Ctx, "https://"+address, must.Get(f.Cluster.File.Config())
	var strayed atomic.Bool
	access.URLs, access.OperatorURLs = []string{url}, nil
	access.Dial = func(ctx context.Context, to string) (net.Conn, error) {
		strayed.CompareAndSwap(false, to != address)
		return new(net.Dialer).DialContext(ctx, "tcp", to)
	}
	var caller *client.Client
	localtest.Eventually(t, func() (err error) {
		caller, err = client.New(ctx, access)
		return err
	})
	defer caller.Close()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: access.TLS}}
	defer web.CloseIdleConnections()
	token := localtest.Carrier(t, caller, root, "payments")
	for _, victim := range []string{"edge-0", "edge-1"} {
		must.Do(t, f.Cluster.Kill(victim))
		must.Get(caller.Commit(ctx, "payments", &apiv1.CommitRequest{Token: token, Key: victim}))
		localtest.Eventually(t, func() error {
			return commitJSON(web, url, &apiv1.CommitRequest{Token: token, Key: victim + " in JSON"})
		})
		must.Do(t, f.Cluster.Restart(victim))
		must.Do(t, f.Cluster.WaitReady(ctx))
	}
	must.Get(caller.RevokeAndWait(ctx, fleet.Revocation(root)))
	must.Do(t, caller.Certificates(ctx, []*apiv1.RootEpoch{fleet.First(root)},
		func(*apiv1.StreamedCertificate) error { return nil }))
	_, err := caller.Commit(ctx, "payments", &apiv1.CommitRequest{Token: token, Key: "late"})
	if reason.Of(err) != reason.Revoked {
		t.Errorf("a commit after the revoke got %v", err)
	}
	if strayed.Load() {
		t.Error("the client went round the balancer")
	}
}
