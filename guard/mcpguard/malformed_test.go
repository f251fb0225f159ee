package mcpguard_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestMalformedAnswers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "one that names its call ends the permit", allSetups, unreadableAnswers)
	forEach(t, cluster, "one shares its line with other text", stdioSetups, answersAmongNoise)
	forEach(t, cluster, "a line that only quotes the call ends nothing", stdioSetups, quotedCalls)
	forEach(t, cluster, "a stream with only an error that has no id ends nothing", httpSetups, streamOfAnIDlessError)
}

// answering returns the beginning of an answer, up to its result.
const answering = `{"jsonrpc": "2.0", "id": $ID, "result": `

// writing returns the orders for a tool that writes this text in the place of its answer.
func writing(text string) string { return fmt.Sprintf(`{"write":%q}`, text) }

func unreadableAnswers(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	for _, result := range []string{
		`{"content": [], "mean": NaN}`, `{"range": [-Infinity,Infinity], "say": "\" NaN"}`,
		`{"isError": true, "mean": NaN}`, "null", `"done"`,
	} {
		a.twice(writing(answering+result+"}"), reason.AnswerUnavailable).says(t, "rootfence/receipt")
	}
	a.expectOutcomes("committed", "committed", "unknown", "unknown", "unknown")
	r.expectCalls(t, 5)
}

func answersAmongNoise(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	const answer = answering + `{"say": "NaN $TEXT"}}`
	for _, line := range []string{
		"working..." + answer, answer + "done", "\r{'step': 1} 50%\r" + answer, `{"level": "info"}` + answer,
	} {
		a.call("", writing(strings.Replace(line, "$TEXT", "short", 1)), "").says(t, `"say":"NaN short"`)
	}
	long := strings.Repeat("x", 300_000)
	a.call("", writing("working..."+strings.Replace(answer, "$TEXT", long, 1)), "").says(t, long)
	a.call("", writing("working..."+answering+`{"mean": NaN}}`), reason.AnswerUnavailable)
	// A copy in the log gives way to the answer itself.
	a.call("", writing("sending "+answering+`{"say": "[redacted]"}}`+"\n"+answer), "").says(t, "$TEXT")
	a.expectOutcomes(strings.Fields(strings.Repeat("committed ", 7))...)
}

func quotedCalls(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	request := `{"jsonrpc": "2.0", "id": $ID, "method": "tools/call", "params": {"n": NaN, "inner": ` +
		answering + `{}}}}`
	finish := a.callSlowly(writing(strings.Join([]string{
		"got " + request, "got " + strings.TrimSuffix(request, "}"), `working on {"jsonrpc": "2.0", "id": $ID}`,
		`log {"id": $ID, "result": {}}`, `{"level": "debug", "will send": ` + answering + `{}}}`,
		answering + `{"cut": `,
	}, "\n")))
	// By the time that this later answer is taken from its line, any of those would have been.
	a.call("", writing("working..."+answering+"{}}"), "")
	a.RevokeAndBeHeldUp()
	finish()
	a.expectOutcomes("committed", "committed")
}

func streamOfAnIDlessError(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	// The stream ends with a comment in the place of its answer.
	orders := `{"say":[{"jsonrpc":"2.0","id":null,"error":` + rpcError(-32600) + `}],"write":": the end\n\n"}`
	a.call("k", orders, reason.OutcomeUnknown)
	a.call("k", orders, reason.InProgress)
	a.RevokeAndBeHeldUp()
	a.Force()
	r.expectCalls(t, 1)
}

func TestAFirstContactThatFailsSaysWhatToChange(t *testing.T) {
	t.Parallel()
	effects := localtest.Connect(t, startCluster(t).File).Guard(service)
	defer effects.Close(t.Context())
	const key = "8f29789f320fe840aa51c3d7"
	for _, c := range []struct {
		status         int
		location, want string
	}{
		{http.StatusTemporaryRedirect, "/mcp/", "/mcp/"},
		{http.StatusMovedPermanently, "https://tools.test/mcp", "https://tools.test/mcp"},
		{http.StatusPermanentRedirect, "/mcp/?api_key=" + key, "--upstream"},
		{http.StatusUnauthorized, "", "--credential-file"},
		{http.StatusMethodNotAllowed, "", "/sse"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", c.location)
			w.WriteHeader(c.status)
		}))
		config := mcpguard.Config{URL: server.URL + "/mcp?api_key=" + key, Log: slog.New(slog.DiscardHandler)}
		_, err := mcpguard.New(t.Context(), effects, config)
		server.Close()
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), key) {
			t.Errorf("after status %d the error is %v, want one that has %s and no key", c.status, err, c.want)
		}
	}
}
