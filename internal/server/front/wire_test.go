package front_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

// deadline bounds one wait, and patience all the calls of a test.
const deadline, patience = time.Minute, 5 * time.Minute

// wire is a connection on which every failure is a *reason.Error, whose header agrees with its details.
type wire struct {
	grpc.ClientConnInterface
	// url is set to make unary calls as plain JSON, with no RPC library.
	url string
}

func dial(t testing.TB, url string, asJSON bool, options ...grpc.DialOption) wire {
	t.Helper()
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))
	conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), append(stockgrpc.DialOptions(), options...)...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if !asJSON {
		url = ""
	}
	return wire{conn, url}
}

func (w wire) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	var header string
	var err error
	if w.url != "" {
		header, err = w.postJSON(ctx, method, request.(proto.Message), reply.(proto.Message))
	} else {
		var headers metadata.MD
		err = stockgrpc.Error(w.ClientConnInterface.Invoke(ctx, method, request, reply, grpc.Header(&headers)))
		header = strings.Join(headers.Get(reason.Header), ",")
	}
	if header != string(reason.Of(err)) {
		return fmt.Errorf("the header says %q, and the details say %s", header, fmt.Sprint(err))
	}
	return err
}

func (w wire) postJSON(ctx context.Context, method string, request, reply proto.Message) (header string, err error) {
	text, err := protojson.Marshal(request)
	if err != nil {
		return "", err
	}
	response, body, err := post(ctx, w.url+method, text)
	if err != nil {
		return "", err
	}
	header = response.Get(reason.Header)
	if header == "" {
		return "", protojson.Unmarshal(body, reply)
	}
	var failure struct{ Details []struct{ Value string } }
	if err := json.Unmarshal(body, &failure); err != nil || len(failure.Details) != 1 {
		return "", fmt.Errorf("a failure without details: %s", body)
	}
	var detail apiv1.Error
	raw, err := base64.RawStdEncoding.DecodeString(failure.Details[0].Value)
	if err := errors.Join(err, proto.Unmarshal(raw, &detail)); err != nil {
		return "", err
	}
	return header, reason.FromProto(&detail)
}

// post sends the context's gRPC metadata as headers.
func post(ctx context.Context, url string, body []byte) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	headers, _ := metadata.FromOutgoingContext(ctx)
	for name, values := range headers {
		request.Header.Set(name, values[0])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if (response.StatusCode == http.StatusOK) != (response.Header.Get(reason.Header) == "") {
		return nil, nil, fmt.Errorf("status %d with the reason %q",
			response.StatusCode, response.Header.Get(reason.Header))
	}
	body, err = io.ReadAll(response.Body)
	return response.Header, body, err
}

func withKey(ctx context.Context, key string) context.Context {
	return metadata.NewOutgoingContext(ctx, metadata.Pairs(rpc.KeyHeader, "Bearer "+key))
}

// outcome is what a call returned, so that a test can state in one line what it expects.
type outcome[T any] struct {
	reply T
	err   error
}

func got[T any](reply T, err error) outcome[T] { return outcome[T]{reply, err} }

func (o outcome[T]) ok(t testing.TB) T {
	t.Helper()
	if o.err != nil {
		t.Fatal(o.err)
	}
	return o.reply
}

// fails requires the reason, and a message that has each of the words.
func (o outcome[T]) fails(t testing.TB, want reason.Reason, words ...string) *apiv1.Error {
	t.Helper()
	failure, ok := errors.AsType[*reason.Error](o.err)
	if !ok || failure.Reason != want {
		t.Fatalf("got %.500v, want %s", o.err, want)
	}
	for _, word := range words {
		if !strings.Contains(failure.Message, word) {
			t.Errorf("the message %q lacks %q", failure.Message, word)
		}
	}
	return reason.ToProto(failure)
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(deadline); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func epochs(epoch uint32, names ...string) (roots []*apiv1.RootEpoch) {
	for _, name := range names {
		roots = append(roots, &apiv1.RootEpoch{Root: name, Epoch: epoch})
	}
	return roots
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func task(name string, services ...string) *apiv1.CarrierSpec {
	return &apiv1.CarrierSpec{Name: name, Kind: "task", Services: services}
}
