package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// NotingSink is a Sink that keeps each tool server's declarations apart. The client's and a node's own are.
type NotingSink interface {
	NoteToolServer(context.Context, *apiv1.NoteToolServerRequest) (*apiv1.NoteToolServerResponse, error)
}

// NoteToolServer is for mcpguard. It says that the service's new declarations are about the server at this place.
// Its error is INVALID if the sink cannot tell servers apart.
func (g *Guard) NoteToolServer(ctx context.Context, place string) (noted *apiv1.NoteToolServerResponse, err error) {
	sink, ok := g.sink.(NotingSink)
	if !ok {
		return nil, reason.Invalid.Errorf("this guard's sink cannot note a tool server; make it a guard.NotingSink")
	}
	note := func(ctx context.Context) (err error) {
		noted, err = sink.NoteToolServer(ctx, &apiv1.NoteToolServerRequest{Place: place})
		return err
	}
	err = retry(ctx, note(ctx), note)
	return noted, err
}
