package hosting

import (
	"context"
	"errors"
	"net/http"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/service"
)

// Service is one service that the node's configuration lists.
type Service struct {
	Name string
	// External says that it commits with permits. Otherwise it is atomic.
	External bool
	// Handler, Upstream and Resolver are the configuration's text, and mean what your program makes of them.
	Handler, Upstream, Resolver string
	// CredentialFile is the configuration's too, as an absolute path, or "".
	CredentialFile string
	// Listens says that it has a port of its own.
	Listens bool
	// Proxy is the configuration's "proxy", or nil.
	Proxy *config.Proxy

	// The rest are for httpguard.Config.

	// Settings returns what `rootfence service set` has set, or nil.
	Settings func() *apiv1.ProxySettings
	// Current reports that Settings has every change so far. It may wait a second to find out.
	Current func() bool
	// Edited reports that Upstream is not the one that the service began with.
	Edited func() bool
	// Held reports that `rootfence service set` is about to allow a header that a proxy leaves out.
	Held func() bool
	// Peers sends a note to Implementation.Hear in the service's other processes.
	Peers func(ctx context.Context, note []byte) (answers [][]byte, all bool)
	// Witnesses does so at most of the nodes of the service's first partition. It keeps trying until ctx ends.
	Witnesses func(ctx context.Context, note []byte) (answers [][]byte, err error)
	// Store keeps one note in the process's data directory, encrypted with its keys.
	Store interface {
		Load() ([]byte, error)
		Save(note []byte) error
	}
}

// Implementation is the code of a service. An external one may leave all of it
// out, and then serves only Admit and Settle, for code that runs elsewhere.
type Implementation struct {
	// Atomic applies the effects of an atomic service.
	Atomic service.Atomic
	// Upstream carries out Commit for an external service. If it is a guard.Resolver too, the node runs that.
	Upstream guard.Upstream
	// HTTP makes the handler for the port of an external service that Listens. The guard is on this node's sink.
	HTTP func(*guard.Guard) http.Handler
	// Resolver, if it is set, decides the attempts that HTTP's handler leaves open.
	Resolver guard.Resolver
	// CheckSettings, if it is set, returns why HTTP's handler could not use the settings, which may be nil.
	// `rootfence service set` then refuses them, and `rootfence status` says so.
	CheckSettings func(*apiv1.ProxySettings) error
	// Hear, if it is set, answers the notes of Service.Peers. It must be quick.
	Hear func(note []byte) []byte
	// Ready, if it is set, reports that HTTP's handler has all that its peers can tell it.
	// A node with no replica of the service is not ready until then.
	Ready func() bool
	// Problems, if it is set, says what HTTP's handler needs of an operator. `rootfence status` shows it.
	Problems func() []error

	// isProxy marks the result of Proxy, which edges can serve too.
	isProxy bool
}

// Implement gives a service its code.
type Implement func(Service) (Implementation, error)

func (i Implementation) checkFor(s Service) error {
	switch {
	case s.External && i.Atomic != nil:
		return errors.New("it is external, but its implementation is atomic; give it an Upstream or nothing")
	case !s.External && (i.Atomic == nil || i.Upstream != nil || i.HTTP != nil):
		return errors.New(
			"it is atomic, so it takes an Atomic implementation and nothing else; run it with the program that has one")
	case s.Listens != (i.HTTP != nil) && !i.isProxy:
		return errors.New("it has only one of a port of its own and a handler for that port; give it both, or neither")
	case i.Resolver != nil && i.HTTP == nil:
		return errors.New("it has a Resolver but no HTTP handler; make its Upstream the resolver")
	}
	return nil
}
