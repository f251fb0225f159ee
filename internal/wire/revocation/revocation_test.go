package revocation_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

func TestDescribe(t *testing.T) {
	unfenced := []*apiv1.Wait{{Step: "fence", Service: "crm"}, {Step: "fence", Service: "crm"}, {Step: "permit"}}
	for want, state := range map[string]*apiv1.Revocation{
		"acknowledged": {State: "acknowledged"},
		"fenced, with 3 calls that may still land": {State: "fenced", OpenPermits: 3},
		"cut, but effects may still land at crm":   {State: "cut", WaitingOn: unfenced},
		"fenced at mail, but effects may still land at crm, with 1 call that may still land": {
			State: "cut", WaitingOn: unfenced, FencedServices: []string{"mail"}, OpenPermits: 1,
		},
		"forced, with 2 rebound carriers and 1 indeterminate carrier": {
			State: "forced", Rebound: 2, Indeterminate: 1,
		},
		"live, with 1 shared carrier that may go on under another root": {State: "live", Shared: 1},
	} {
		if got := revocation.Describe(state); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
