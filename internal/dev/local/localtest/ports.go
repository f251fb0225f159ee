package localtest

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
)

// Port returns a loopback port that nothing else takes until the test ends. The port of a closed listener will not do:
// the system may give it to the next listener, or to an outgoing connection.
func Port(t testing.TB) int {
	t.Helper()
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = claim.Close() })
	return ports.First
}

// Address is Port, with the host.
func Address(t testing.TB) string {
	t.Helper()
	return fmt.Sprint("127.0.0.1:", Port(t))
}
