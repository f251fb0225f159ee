package rpcserver

import (
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

func (*frameRig) OpenToken(context.Context, *apiv1.OpenTokenRequest) (*apiv1.OpenTokenResponse, error) {
	panic("a planted bug")
}

func TestAHandlersPanicEndsOnlyItsCall(t *testing.T) {
	const method = apiv1.Sink_OpenToken_FullMethodName
	r := newFrameRig(t)

	c := r.dial()
	must.Get(c.conn.Write(framing.AppendCall(nil, 0, framing.CallHead{Method: method}, nil)))
	c.expectError(framing.Failure, reason.OutcomeUnknown)

	answer, err := r.web.Client().Post(r.web.URL+method, "application/json", strings.NewReader("{}"))
	must.Do(t, err)
	defer answer.Body.Close()
	if got := answer.Header.Get(reason.Header); got != string(reason.OutcomeUnknown) {
		t.Errorf("a call in JSON got %q", got)
	}

	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = r.server.GRPC.Serve(listener) }()
	defer r.server.GRPC.Close()
	conn := must.Get(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	_, err = apiv1.NewSinkClient(conn).OpenToken(t.Context(), &apiv1.OpenTokenRequest{})
	if reason.Of(stockgrpc.Error(err)) != reason.OutcomeUnknown {
		t.Errorf("a call over gRPC got %v", err)
	}
}

func TestAnUnknownBinaryFieldIsRefusedAtAnyDepth(t *testing.T) {
	number := func(field protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), value)
	}
	inRoots := func(epoch []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), epoch)
	}
	for name, c := range map[string]struct {
		request []byte
		refused bool
	}{
		"at the top":           {number(999, 1), true},
		"nested":               {inRoots(number(999, 1)), true},
		"a known field of 0":   {inRoots(number(2, 0)), false},
		"a known field, twice": {inRoots(append(number(2, 1), number(2, 2)...)), false},
	} {
		if err := new(decodeQueue).unmarshalBinary(c.request, &apiv1.RevokeRequest{}); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
