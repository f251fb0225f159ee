package httpguard_test

import (
	"context"
	"testing"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestTheProxysResolverDoesNotVoidAnotherGuardsAttempt(t *testing.T) {
	t.Parallel()
	r := newRig(t, newShop(), true)
	root, own := r.root(t), localtest.Connect(t, r.File).Guard(service)
	order(root, "warm").send(t, r.proxies[0], "")
	mail := func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		for range 5 {
			root.RevokeAndBeHeldUp()
		}
		return guard.Result{}, nil
	}
	must.Get(own.Do(t.Context(), guard.Effect{Token: root.Token, Key: "mail", Voidable: true}, guard.Func(mail)))
	must.Do(t, own.Close(t.Context()))
	root.Revoke()
	root.CheckCertified(2)
}
