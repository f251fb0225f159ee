package standin_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/test/must"
)

func effectRequest(n, bodyBytes int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: api\r\nRootfence-Attempt: %s\r\nContent-Length: %d\r\n\r\n%s",
		standin.EffectTarget("run/2/3", "a key"), attempt(n).ID, bodyBytes, strings.Repeat("x", bodyBytes))
}

// Each case but the first has a second request that net/http must serve.
func TestEffectsOverHTTPGetTheSameAnswersOnBothPaths(t *testing.T) {
	for name, c := range map[string]struct {
		bodyBytes int
		behavior  standin.Behavior
	}{
		"usual": {bodyBytes: 2000},
		"large": {bodyBytes: 100_000},
		"slow":  {behavior: standin.Behavior{Median: time.Millisecond, P99: time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			u := startUpstream(t, t.TempDir())
			u.resolve(3)
			conn := must.Get(net.Dial("tcp", u.address))
			defer conn.Close()
			var statuses []int
			in := bufio.NewReader(conn)
			exchange := func(text string, requests int) {
				for part := range slices.Chunk([]byte(text), 700) {
					must.Get(conn.Write(part))
				}
				for range requests {
					response, err := http.ReadResponse(in, nil)
					must.Do(t, err)
					statuses = append(statuses, response.StatusCode)
					must.Get(io.Copy(io.Discard, response.Body))
					must.Do(t, response.Body.Close())
				}
			}
			exchange(effectRequest(0, 10), 1)
			u.set(c.behavior)
			exchange(effectRequest(1, c.bodyBytes)+effectRequest(2, 0)+effectRequest(3, 1), 3)
			exchange("POST /effects HTTP/1.1\r\nHost: api\r\nContent-Length: 0\r\n\r\n", 1)
			if !slices.Equal(statuses, []int{200, 200, 200, 503, 400}) {
				t.Errorf("the statuses are %v", statuses)
			}
			entries := u.record("run/")
			for n, e := range entries {
				if e.AttemptID != attempt(n).ID || e.Key != "a key" || e.Real != (n != 3) {
					t.Errorf("entry %d is %+v", n, e)
				}
			}
			if len(entries) != 4 || entries[1].Delay != c.behavior.Median {
				t.Errorf("the record has %+v", entries)
			}
		})
	}
}
