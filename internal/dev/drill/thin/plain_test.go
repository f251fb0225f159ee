package thin

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestTheRequestsAreTheAPIsJSON(t *testing.T) {
	commit := &apiv1.CommitRequest{Token: "t", Key: `clé "1"\`, Payload: bytes.Repeat([]byte{0xff, 0, 7, 9}, 100)}
	spawn := &apiv1.SpawnRequest{Token: "t", Carriers: []*apiv1.CarrierSpec{
		{Name: "a\n", Kind: "task", Services: []string{"mail", "pay"}, Allow: []string{"mail GET /*"}},
		{Name: "b", Kind: "job"},
	}}
	for sent, text := range map[proto.Message][]byte{
		commit: appendCommit(nil, commit), spawn: appendSpawn(nil, spawn),
	} {
		read := sent.ProtoReflect().New().Interface()
		if err := protojson.Unmarshal(text, read); err != nil || !proto.Equal(read, sent) {
			t.Errorf("%s reads as %v (%v)", text, read, err)
		}
	}
}

func TestOnlyAWholeSuccessIsUsualAndItReadsAsInTheLibraries(t *testing.T) {
	const receipt = `{"receipt":{"id":"r\u0031","root":"run","epoch":2,"outcome":"committed","key":"k"},"new":1}`
	const proxied = "Rootfence-Receipt: r1\r\nRootfence-Outcome: committed\r\n"
	response := func(status int, headers, body string) string {
		return fmt.Sprintf("HTTP/1.1 %d OK\r\n%sContent-Length: %d\r\n\r\n%s", status, headers, len(body), body)
	}
	for name, c := range map[string]struct {
		protocol Protocol
		received string
		usual    bool
	}{
		"a receipt":         {JSON, response(200, "", receipt), true},
		"carriers":          {JSON, response(200, "", `{"carriers":[{"id":"run/1/1","token":"t"},{"id":"x"}]}`), true},
		"a proxy's receipt": {Proxied, response(200, proxied, "ok"), true},
		"no receipt":        {Proxied, response(200, "", "ok"), false},
		"a refusal":         {JSON, response(403, "Rootfence-Reason: REVOKED\r\n", "{}"), false},
		"a reason with 200": {Proxied, response(200, proxied+"Rootfence-Reason: REVOKED\r\n", ""), false},
		"half of a body":    {JSON, strings.TrimSuffix(response(200, "", receipt), "}"), false},
		"broken JSON":       {JSON, response(200, "", receipt+"}"), false},
		"the last answer":   {JSON, response(200, "Connection: close\r\n", receipt), false},
		"chunks":            {Proxied, "HTTP/1.1 200 OK\r\n" + proxied + "Transfer-Encoding: chunked\r\n\r\n", false},
	} {
		w := &web{protocol: c.protocol}
		got, used, usual := w.usualAnswer(new(parser), []byte(c.received))
		if usual != c.usual {
			t.Errorf("%s is usual: %t", name, usual)
		}
		if !usual {
			continue
		}
		//nolint:bodyclose // It is closed below.
		whole := must.Get(http.ReadResponse(bufio.NewReader(strings.NewReader(c.received)), nil))
		want := must.Get(w.interpret(whole, must.Get(io.ReadAll(whole.Body))))
		whole.Body.Close()
		carriersOf := func(a Answer) proto.Message { return &apiv1.SpawnResponse{Carriers: a.Carriers} }
		if used != len(c.received) || !proto.Equal(got.Receipt, want.Receipt) ||
			!proto.Equal(carriersOf(got), carriersOf(want)) {
			t.Errorf("%s: %d bytes read as %v, want %v", name, used, got, want)
		}
	}
}
