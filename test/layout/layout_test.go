// Package layout checks the shape of the repository: which way imports run, and that the manual's links lead somewhere.
package layout

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/rootfence/rootfence/"

func goList(t *testing.T, format, pattern string) string {
	t.Helper()
	var complaints strings.Builder
	command := exec.Command("go", "list", "-f", format, "./"+pattern)
	command.Dir, command.Stderr = top, &complaints
	out, err := command.Output()
	if err != nil {
		t.Fatalf("go list %s: %v\n%s", pattern, err, &complaints)
	}
	return string(out)
}

// list returns one field of `go list` for the packages, with the module's own paths shortened.
func list(t *testing.T, field string, pattern string) []string {
	t.Helper()
	return strings.Fields(strings.ReplaceAll(goList(t, `{{join .`+field+` "\n"}}`, pattern), module, ""))
}

func forbid(t *testing.T, field string, packages []string, prefixes ...string) {
	t.Helper()
	for _, pkg := range packages {
		for _, imported := range list(t, field, pkg) {
			within := func(prefix string) bool { return imported == prefix || strings.HasPrefix(imported, prefix+"/") }
			if slices.ContainsFunc(prefixes, within) {
				t.Errorf("%s depends on %s", pkg, imported)
			}
		}
	}
}

func TestOnlyTheEmbeddableSinkBringsInTheServer(t *testing.T) {
	public := []string{"ident", "reason", "token", "service", "certificate", "client", "guard/..."}
	forbid(t, "Deps", public, "go.etcd.io/raft", "github.com/cockroachdb/pebble", "internal/replica", "internal/server")
}

func TestTheServerImportsNoStandInOrDrill(t *testing.T) {
	forbid(t, "Deps", []string{"internal/server/...", "sinknode"}, "internal/dev")
}

func TestTokensNeedNoNetwork(t *testing.T) {
	forbid(t, "Deps", []string{"token", "reason"}, "net/http", "google.golang.org/grpc")
}

func TestClientsBringInNoServerTransport(t *testing.T) {
	forbid(t, "Deps", []string{"client"}, "internal/wire/rpcserver", "connectrpc.com")
}

func TestTheVerifierNeedsNoNetwork(t *testing.T) {
	forbid(t, "Deps", []string{"certificate"}, "net/http", "google.golang.org/grpc")
}

func TestCoresDoNoIO(t *testing.T) {
	cores := []string{
		"internal/core/authority", "internal/core/sink", "internal/core/ledger", "internal/core/audit",
		"internal/core/outbox", "internal/core/blocks", "internal/core/rootindex", "internal/core/queue",
	}
	forbid(t, "Imports", cores, "os", "net", "math/rand", "crypto/rand", "sync", "context", "internal/replica/host",
		"internal/server")
}

func TestStandInsAndTheDrillUseOnlyPublicInterfaces(t *testing.T) {
	packages := []string{"internal/dev/standin/...", "internal/dev/drill/..."}
	forbid(t, "Imports", packages, "internal/core/authority", "internal/core/sink", "internal/core/ledger",
		"internal/server/front", "internal/server/authorityapi", "internal/server/sinkapi", "internal/wire/pb")
	for _, pkg := range packages {
		for _, imported := range list(t, "Imports", pkg) {
			// The drill's proxy reads the headers that name the two ends of a link between peers.
			if strings.HasPrefix(imported, "internal/replica") && imported != "internal/replica/peer" {
				t.Errorf("%s depends on %s", pkg, imported)
			}
		}
	}
}

func TestNoCoreNeedsARealNode(t *testing.T) {
	forbid(t, "Deps", []string{"internal/core/..."}, "internal/replica/host", "internal/replica/peer")
}
