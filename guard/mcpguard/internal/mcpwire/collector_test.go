package mcpwire_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/test/must"
)

func TestAMessageThatIsTooLargeKeepsItsOutline(t *testing.T) {
	long := `"` + strings.Repeat(`\"}]\\`, mcpwire.MaxMessage/6+1) + `"`
	result := `{"result": {"content": [{"text": ` + long + `}], "isError": true}, "id": 5}`
	failure := `{"id": "a\"b", "error": {"message": ` + long + `, "code": -1}}`
	for text, want := range map[string]string{
		result:  `{"result":{"content":[],"isError":true},"id":5}`,
		failure: `{"id":"a\"b","error":{"message":"","code":-1}}`,
	} {
		got := must.Get(mcpwire.ReadAll(strings.NewReader(text)))
		if !got.TooLarge() || string(got.Bytes) != want {
			t.Errorf("the outline is %.200s, want %s", got.Bytes, want)
		}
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
