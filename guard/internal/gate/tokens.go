package gate

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/token"
)

// Unfenced stands in the place of an outcome, for a request that passed without a token.
const Unfenced = "unfenced"

// Nobody stands for all callers without a token, so that together they get one root's share of each bound.
// No root has an epoch 0.
var Nobody = ident.Carrier{Birth: ident.NewRoot("nobody", 0), Ordinal: 1}

// TakeBearer moves a carrier's token from Authorization to TokenHeader, unless the request has that.
// Any other bearer token is the caller's own, and stays.
func TakeBearer(header http.Header) {
	values := header["Authorization"]
	if header[TokenHeader] != nil || len(values) != 1 {
		return
	}
	if text := rpc.BearerKey(values[0]); strings.HasPrefix(text, token.Prefix) {
		header[TokenHeader] = []string{text}
		delete(header, "Authorization")
	}
}

// LacksToken is false of a request with an empty or misplaced token too. Its agent means to be fenced.
func LacksToken(header http.Header) bool {
	for _, values := range header {
		if slices.ContainsFunc(values, func(value string) bool { return strings.Contains(value, token.Prefix) }) {
			return false
		}
	}
	return header[TokenHeader] == nil
}

// Pass runs a request without a token, within the bounds of effects, if the service is in observe mode.
// Otherwise it returns refusal. run is told whether the service allows only some calls.
func (g *Gate) Pass(
	ctx context.Context, refusal error, call string, size int, run func(ctx context.Context, limited bool) error,
) error {
	if err := g.enter(Nobody, int64(size)); err != nil {
		return err
	}
	defer g.leave(Nobody, int64(size))
	pass, limited, err := g.guard.PassUnfencedCall(ctx, call)
	if err != nil {
		return err
	} else if !pass {
		return refusal
	}
	if g.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), g.timeout)
		defer cancel()
	}
	return run(ctx, limited)
}
