package cli_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// leaveNohup lets the programs that start from now on hear SIGHUP, even if the tests run under nohup.
// A child inherits an ignored signal, but not a caught one.
func leaveNohup() {
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
}

func TestAHangupKillsNothing(t *testing.T) {
	t.Parallel()
	leaveNohup()
	onShift(t, local.Spec{Colocate: true}, aGatewayServesOn, aRevokeStopsAsItDoesForCtrlC, nodesServeOn)
}

func nodesServeOn(s *shift) {
	for _, node := range s.cluster.File.Processes() {
		s.must(syscall.Kill(node.PID, syscall.SIGHUP))
	}
	s.labelled("after", "team=a")
	s.run("revoke", "after", "--reason", "x", "--yes").ends(0, "1 of 1 acknowledged")
}

func aGatewayServesOn(s *shift) {
	tools := mcp.NewServer(&mcp.Implementation{Name: "tools"}, nil)
	upstream := httptest.NewServer(mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return tools }, nil))
	defer upstream.Close()
	gateway := s.start(nil, "mcp", "--service", "crm", "--upstream", upstream.URL, "--listen", "127.0.0.1:0").
		await("listening on")
	s.must(gateway.Process.Signal(syscall.SIGHUP))
	s.run("root", "list").ends(0)
	address := regexp.MustCompile(`http://(.*)/mcp`).FindStringSubmatch(gateway.stdout.String())[1]
	connection, err := net.Dial("tcp", address)
	s.must(err)
	s.must(connection.Close())
	s.must(gateway.Process.Signal(syscall.SIGTERM))
	gateway.ends(0)
}

func aRevokeStopsAsItDoesForCtrlC(s *shift) {
	s.permit("held")
	revoke := s.start(nil, "revoke", "held", "--reason", "x", "--yes", "--wait", "1h").await("0 of 1 acknowledged")
	s.must(revoke.Process.Signal(syscall.SIGHUP))
	revoke.ends(3, "held/1")
}

func TestDevStopsCleanlyWhenItsTerminalCloses(t *testing.T) {
	t.Parallel()
	leaveNohup()
	dir := filepath.Join(t.TempDir(), "cluster")
	dev := startInBackground(t, localtest.Binary(t), "dev", "--dir", dir, "--services", "payments")
	file := awaitClusterFile(t, dir, nil)
	stopCleanly(t, dev, syscall.SIGHUP)
	awaitSilence(t, file.Nodes...)
}
