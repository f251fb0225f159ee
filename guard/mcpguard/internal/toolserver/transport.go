package toolserver

import (
	"context"
	"errors"
	"net/http"

	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
)

// The errors of a call. They name neither the server's address nor its credential, since agents read them.
var (
	// ErrNotSent means that no byte of the request left this process.
	ErrNotSent = errors.New("the tool server cannot be reached")
	// ErrNoAnswer means that the request may have arrived.
	ErrNoAnswer = errors.New("the tool server ended, broke the connection or took too long")
)

// Reply is a whole answer to one request.
type Reply struct {
	// Status is the HTTP status, and 0 from a stdio server.
	Status int
	// Header is nil from a stdio server. It is not masked, so no agent may be given it.
	Header map[string][]string
	// Response is nil if the answer was no JSON-RPC response to the request.
	Response mcpwire.Object
	// Text is the answer as it came. It has large values only for an agent's call, whose caller must release them.
	Text mcpwire.Text
	// SessionLost means that the agent's session with the server has ended, so that the request was not looked at.
	SessionLost bool
	// Withheld says why no agent may be given the answer, or is nil.
	Withheld error

	// session is the id that the server gave in its answer to initialize.
	session string
	// location is where an HTTP answer redirects to. It is for the operator only.
	location string
	// looked means that the response has the request's id.
	looked bool
}

// Result returns the response's result, or nil.
func (r Reply) Result() mcpwire.Object { return r.Response.Object("result") }

// Loaded returns the reply with all of its text in memory.
func (r Reply) Loaded() Reply {
	if r.Text.Large != nil {
		r.Text = r.Text.Load()
		if r.Response != nil {
			r.Response = r.Text.Message()
		}
	}
	return r
}

// bodiesOf makes spools that take from a root's share. The gateway's own messages count as slot 0's.
func bodiesOf(room *spool.Room, root ident.Slot) mcpwire.NewBody {
	return func() *spool.Body { return room.NewBody(root) }
}

// ownMessage returns a server's request or notification with all of it in memory, or nil. It releases the text.
func ownMessage(text mcpwire.Text) mcpwire.Object {
	defer text.Release()
	if !text.Message().Has("method") {
		return nil
	}
	whole := text.Load()
	if whole.Lost != nil {
		return nil
	}
	return whole.Message()
}

// transport carries messages to a server. It never sends one twice.
type transport interface {
	// exchange sends a request and waits for its answer. related gets the messages that are known to belong to it.
	// A large answer takes its room from the root. The error is ErrNotSent or ErrNoAnswer.
	// confirm is the Request's, and may be nil.
	exchange(
		ctx context.Context, root ident.Slot, request mcpwire.Object, header http.Header, related func(mcpwire.Object),
		confirm func(context.Context) error,
	) (Reply, error)
	// send sends a notification or a response.
	send(ctx context.Context, message mcpwire.Object, header http.Header) error
}
