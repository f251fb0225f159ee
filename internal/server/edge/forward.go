package edge

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var errNoService = reason.Invalid.Errorf("the call could be for several services; "+
	"name one in the %s header, or narrow the token to it", rpc.ServiceHeader)

// Take implements intake.Backend.
func (e *edge) Take(batch *intake.Batch) {
	var refusals intake.Answers
	for i := range batch.Calls {
		if err := e.forward(batch, &batch.Calls[i]); err != nil {
			refusals.Refuse(&batch.Calls[i].Ticket, err)
		}
	}
	refusals.Flush()
}

func (e *edge) forward(batch *intake.Batch, call *intake.Call) (err error) {
	var service string
	switch call.Op {
	case framing.Spawn:
		err = e.checkSpawn(call.Request)
	case framing.Commit, framing.Admit, framing.Check, framing.Settle:
		var shown credential
		shown.token, shown.permit = call.Credential()
		service, err = e.serviceOf(batch.Service, shown)
	default:
		err = reason.Invalid.Errorf("a call has no request, or several; set exactly one")
	}
	if err != nil {
		return err
	}
	return e.uplink.Forward(service, batch.Key, call)
}

// credential is a call's token or its permit, if it has either.
type credential struct{ token, permit []byte }

// serviceOf returns the service that a Sink call names, or the only one that it can mean.
func (e *edge) serviceOf(named string, shown credential) (service string, err error) {
	if service = cmp.Or(named, e.config.Only); service == "" {
		if all := e.uplink.Map().Services; len(all) == 1 {
			service = all[0].Name
		} else if service, err = impliedService(shown.token, shown.permit); err != nil {
			return "", err
		}
	}
	if !e.config.Serves(service) {
		return "", e.errNotServed(service)
	}
	return service, nil
}

// impliedService never guesses between two services: an effect at the wrong one could not be taken back.
func impliedService(text, permit []byte) (only string, err error) {
	if text == nil && permit == nil {
		return "", errNoService
	}
	if permit != nil {
		if only = permitid.Service(string(permit)); only == "" {
			return "", reason.Invalid.Errorf("%.60q is not a permit; send the permit as Admit returned it", permit)
		}
		return only, nil
	}
	t, err := token.Parse(string(text))
	if err != nil {
		return "", err
	}
	for audience := range t.Audiences() {
		if audience != token.Authority && only != "" {
			return "", errNoService
		} else if audience != token.Authority {
			only = audience
		}
	}
	if only == "" {
		return "", reason.Forbidden.Errorf("the token covers no service; use the token of a carrier that has one")
	}
	return only, nil
}

func (e *edge) errNotServed(service string) error {
	if e.config.Only != "" && !slices.Contains(e.config.Except, service) {
		return reason.Invalid.Errorf("this edge serves only %s, and not %.60q; send the call to a shared edge",
			e.config.Only, service)
	}
	return reason.Invalid.Errorf("%s is isolated, so this edge must not see its tokens; "+
		"send the call to one of that service's own edges, or to the nodes", service)
}

// checkGrant refuses to pass on the token of a root that reaches an isolated service.
// Only a node knows the services of an existing root, so Reauthorize is told which ones to refuse.
func (e *edge) checkGrant(request proto.Message) error {
	if again, ok := request.(*apiv1.ReauthorizeRequest); ok {
		again.ExceptServices = e.config.Except
	}
	create, _ := request.(*apiv1.CreateRootRequest)
	for _, service := range create.GetServices() {
		if slices.Contains(e.config.Except, service) {
			return e.errNotServed(service)
		}
	}
	return nil
}

// checkSpawn is checkGrant for the carriers of an encoded SpawnRequest.
func (e *edge) checkSpawn(request []byte) error {
	const carriers, services = 2, 3
	if len(e.config.Except) == 0 {
		return nil
	}
	for carrier := range repeated(request, carriers) {
		for service := range repeated(carrier, services) {
			if slices.Contains(e.config.Except, codec.View(service)) {
				return e.errNotServed(string(service))
			}
		}
	}
	return nil
}

// repeated yields a field's values. It stops at a malformed one, for which the node refuses the whole request.
func repeated(message []byte, number protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := message; len(rest) > 0; {
			var f framing.Field
			if f, rest, _ = framing.CutField(rest); f.Number == number && !yield(f.Bytes) {
				return
			}
		}
	}
}
