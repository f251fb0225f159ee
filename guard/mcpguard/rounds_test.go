package mcpguard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
)

func TestRounds(t *testing.T) {
	t.Parallel()
	cluster, setups := startCluster(t), []setup{httpStateless, stdioStateless}
	forEach(t, cluster, "each runs once, and is a possible effect", setups, roundsRunOnce)
	forEach(t, cluster, "a call that starts over gets its first answers", setups, callStartsOver)
	forEach(t, cluster, "a call without a key keeps the server's state", setups, roundsWithoutKey)
	forEach(t, cluster, "a long key and a long state", setups, longRounds)
	forEach(t, cluster, "a client with sessions is told why it cannot go on", setups, roundsInASession)
	forEach(t, cluster, "a page must be visited first", allSetups, visitRequired)
}

// asking returns the orders for a tool that asks for input, with these further members.
func asking(members string) string {
	return `{"result":{"resultType":"input_required"` + members + `}}`
}

// answerTo sends the call again, with the state of an earlier answer and with some input.
func (a *agent) answerTo(asked reply, key, arguments, input string) reply {
	a.t.Helper()
	params := mcpwire.AsObject([]byte(toolCall(key, arguments))).With(mcpwire.Fields{
		"inputResponses": mcpwire.Fields{"q": input},
	})
	if state := asked.result()["requestState"]; state != nil {
		params["requestState"] = state
	}
	return a.ask("tools/call", string(mcpwire.Encode(params)))
}

func (r *rig) lastState() string {
	calls := r.received("tools/call")
	return string(calls[len(calls)-1].Object("params")["requestState"])
}

func roundsRunOnce(t *testing.T, r *rig) {
	// The tool gives the same state in every round, or none, and the agent the same input.
	for _, state := range []string{`"deposit \"paid\"/2"`, `""`, ""} {
		arguments := asking("")
		if state != "" {
			arguments = asking(`,"requestState":` + state)
		}
		a, before := r.agent(t, stateless), len(r.received("tools/call"))
		asked := a.twice(arguments, "").says(t, `"resultType":"input_required"`, `"rootfence/outcome":"unknown"`)
		r.expectCalls(t, before+1)
		for round := 2; round <= 3; round++ {
			next := a.answerTo(asked, arguments, arguments, "yes").expect(t, "").says(t, `"rootfence/replayed":false`)
			again := a.answerTo(asked, arguments, arguments, "yes").says(t, `"rootfence/replayed":true`)
			if again.answer() != next.answer() || next.meta().Text("rootfence/key") != arguments {
				t.Errorf("round %d gave %s, and then %s", round, next, again)
			}
			if r.expectCalls(t, before+round); r.lastState() != state {
				t.Errorf("the server wrote the state %s, and got %s", state, r.lastState())
			}
			asked = next
		}
		a.expectOutcomes("unknown", "unknown", "unknown")
		a.answerTo(asked, arguments, arguments, "yes").expect(t, reason.Revoked)
		r.expectCalls(t, before+3)
	}
}

func callStartsOver(t *testing.T, r *rig) {
	const arguments = `{"askFirst":true}`
	a := r.agent(t, stateless)
	done := a.answerTo(a.call("k", arguments, ""), "k", arguments, "by card").says(t, `"q":"by card"`, `"committed"`)
	r.restart(t)
	asked := a.call("k", arguments, "")
	if again := a.answerTo(asked, "k", arguments, "by cheque"); again.answer() != done.answer() {
		t.Errorf("the call gave %s, and then %s", done, again)
	}
	a.answerTo(asked, "k", `{"askFirst":true,"more":1}`, "by card").expect(t, reason.KeyReused)
	for _, state := range []string{"0/", "1/", "two/", `2/"open`, `2/1,"name":"other"`, `2/1 2`} {
		changed := reply{mcpwire.Success(mcpwire.Fields{"requestState": "rootfence/round/" + state})}
		a.answerTo(changed, "k", arguments, "by card").expect(t, reason.Invalid)
	}
	a.expectOutcomes("unknown", "committed")
	a.expectReference("the tool asked for input, and may have acted first")
	r.expectCalls(t, 2)
}

func roundsWithoutKey(t *testing.T, r *rig) {
	a, arguments := r.agent(t, stateless), asking(`,"requestState":"s1"`)
	a.answerTo(a.call("", arguments, "").says(t, `"requestState":"s1"`), "", arguments, "yes").expect(t, "")
	if r.lastState() != `"s1"` {
		t.Errorf("the server got the state %s", r.lastState())
	}
	a.expectOutcomes("unknown", "unknown")
	for _, row := range a.rows() {
		if !guardtest.IsTimely(row) {
			t.Errorf("the key %q does not carry its time", row.Key)
		}
	}
}

func longRounds(t *testing.T, r *rig) {
	state := `"` + strings.Repeat("s", 200_000) + `"`
	a, key, arguments := r.agent(t, stateless), strings.Repeat("k", 256), asking(`,"requestState":`+state)
	a.answerTo(a.call(key, arguments, ""), key, arguments, "yes").expect(t, "")
	if r.expectCalls(t, 2); r.lastState() != state {
		t.Errorf("the server got the state %.100s", r.lastState())
	}
}

func roundsInASession(t *testing.T, r *rig) {
	r.agent(t, sessions).twice(asking(`,"requestState":"s1"`), "").
		says(t, `"isError":true`, "needs a client of MCP 2026-07-28")
}

func visitRequired(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	for _, status := range []int{0, 400} {
		a.twice(fmt.Sprintf(`{"status":%d,"error":%s}`, status, rpcError(-32042)), "").failsWith(t, -32042)
	}
	r.expectCalls(t, 2)
	// No tool runs for any other method.
	for range 2 {
		a.ask("prompts/get", `{"name":"p","_meta":{"rootfence/key":"k"},"arguments":{"error":`+rpcError(-32042)+`}}`).
			failsWith(t, -32042)
	}
	a.expectOutcomes("unknown", "unknown", "not_processed", "not_processed")
}
