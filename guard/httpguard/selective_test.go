package httpguard

import (
	"testing"

	"github.com/rootfence/rootfence/guard"
)

func TestTheResolverTakesOnlyTheProxysPermits(t *testing.T) {
	var resolver guard.Selective = &liveRules{}
	for scope, want := range map[string]bool{
		"": true, keylessScope: true, jobScope + "~moved@0123456789abcdef private:at=1": true,
		"postgres/7412345678901234567/00000001/5": false, "mcp/helpers": false, "eu-1": false,
	} {
		if got := resolver.Resolves(scope); got != want {
			t.Errorf("the scope %q: got %v", scope, got)
		}
	}
}
