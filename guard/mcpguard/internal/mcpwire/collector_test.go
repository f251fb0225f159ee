package mcpwire_test

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/test/must"
)

var long = `"` + strings.Repeat(`\"}],: \\`, 50_000) + `"`

func read(text string, room *spool.Room) mcpwire.Text {
	newBody := func() *spool.Body { return room.NewBody(0) }
	return must.Get(mcpwire.ReadAll(iotest.HalfReader(strings.NewReader(text)), newBody))
}

func TestALargeMessageLeavesMemoryAndComesBackExactly(t *testing.T) {
	for _, text := range []string{
		`{"result": {"content": [{"text": ` + long + `}],` + "\n" +
			`"isError": true, "more": {"n": 1.10, "s": ` + long + `}}, "id": 5}`,
		`{"id": "a\"b", "error": {"message": ` + long + `, "code": -1}}`,
	} {
		got := read(text, spool.NewRoom(slog.Default()))
		var want bytes.Buffer
		must.Do(t, json.Compact(&want, []byte(text)))
		if !json.Valid(got.Bytes) || len(got.Bytes) > 200 || !bytes.Equal(got.Load().Bytes, want.Bytes()) {
			t.Errorf("%.40s did not come back from the outline %.200s", text, got.Bytes)
		}
	}
}

func TestWhatTheGatewayLooksIntoStaysInMemory(t *testing.T) {
	text := `{"result":{"task":{"statusMessage":` + long + `},"_meta":{"a":` + long + `}}}`
	if got := read(text, spool.NewRoom(slog.Default())); string(got.Bytes) != text {
		t.Errorf("the outline is %.200s", got.Bytes)
	}
}

func TestAMessageWithNoRoomStillShowsHowItsCallEnded(t *testing.T) {
	room := spool.NewRoom(slog.Default())
	room.Memory.Limit, room.Disk.Limit = 0, 0
	got := read(`{"jsonrpc":"2.0","result":{"content":`+long+`,"isError":true},"id":5}`, room)
	message := got.Message()
	if got.Lost == nil || message.Int("id") != 5 || !message.Object("result").True("isError") {
		t.Errorf("got %.200s and %v", got.Bytes, got.Lost)
	}
}

func TestOnlyWholeEventsCount(t *testing.T) {
	const stream = ": hi\n\nid: 1\nretry: 20\ndata:\n\ndata: {\r\ndata:\"a\":1}\r\nid: 2\r\n\r\nid: 3\ndata: {}\n"
	for _, r := range []io.Reader{strings.NewReader(stream), iotest.OneByteReader(strings.NewReader(stream))} {
		var events mcpwire.Events
		var got []string
		events.Read(r, func(text mcpwire.Text) bool {
			got = append(got, string(mcpwire.Encode(mcpwire.AsObject(text.Bytes))))
			return true
		})
		if !slices.Equal(got, []string{`{"a":1}`}) || events.LastID != "2" || events.Retry != 20*time.Millisecond {
			t.Errorf("got %q and %+v", got, events)
		}
	}
}

func TestEveryLineEndOfAnEventStreamIsRead(t *testing.T) {
	for _, mark := range []string{"", "\uFEFF"} {
		for _, end := range []string{"\n", "\r", "\r\n"} {
			stream := mark + strings.ReplaceAll("data: {\ndata: }\n\nid: 7\ndata: []\n\n", "\n", end)
			var got []string
			events := mcpwire.Events{}
			events.Read(iotest.OneByteReader(strings.NewReader(stream)), func(text mcpwire.Text) bool {
				got = append(got, strings.Join(strings.Fields(string(text.Bytes)), ""))
				return true
			})
			if !slices.Equal(got, []string{"{}", "[]"}) || events.LastID != "7" {
				t.Errorf("%q gives %q, and the id %q", stream, got, events.LastID)
			}
		}
	}
}
