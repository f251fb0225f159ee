package httpguard

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestEachNameKeepsItsOwnUseAmongMoreThanAreRemembered(t *testing.T) {
	rules := must.Get(newHeaderRules(Config{AllowHeaders: []string{"X-Tenant-*"}}, nil))
	for range 2 {
		for i := range 4 * len(rules.known) {
			allowed, unknown := rules.useOf(fmt.Sprint("X-Tenant-", i)), rules.useOf(fmt.Sprint("X-Other-", i))
			if !allowed.is(roleListed) || !allowed.is(roleCounts) || unknown.roles != roleUnknown {
				t.Fatalf("got %+v and %+v", allowed, unknown)
			}
		}
	}
}
