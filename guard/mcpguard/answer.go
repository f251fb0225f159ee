package mcpguard

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	storedVersion = 1
	// codeRefused is the JSON-RPC code of the gateway's own errors. It is outside the range that JSON-RPC reserves.
	codeRefused = -31000
	// maxQuoted bounds how much of an answer that is not MCP is shown to the agent.
	maxQuoted = 8 << 10
)

// answer is the tool server's answer to a call, as a receipt holds it. It has a Result, an Error or a Text.
type answer struct {
	Version int             `json:"v"`
	Result  json.RawMessage `json:"result,omitempty"`
	Error   json.RawMessage `json:"error,omitempty"`
	// Others has the response's members that JSON-RPC does not define.
	Others mcpwire.Object `json:"others,omitempty"`
	// Text describes an answer that is no JSON-RPC response, and Status is its HTTP status.
	Text   string `json:"text,omitempty"`
	Status int    `json:"status,omitempty"`
	// Reason is what the agent may conclude from such an answer, unless that is a plain refusal.
	Reason reason.Reason `json:"reason,omitempty"`
	// Omitted says that the server's answer cannot be given, and Text says why.
	Omitted bool `json:"omitted,omitempty"`
	// Task is the one that the call began. No agent is shown it.
	Task *toolserver.Task `json:"task,omitempty"`

	// large has the values that are too long to hold in memory, or to keep for a replay.
	large       *mcpwire.Large
	sessionLost bool
}

func newAnswer(reply toolserver.Reply, kind guard.Kind) *answer {
	if why := cmp.Or(reply.Text.Lost, reply.Withheld); why != nil {
		reply.Text.Release()
		return omitted(why.Error())
	}
	a := &answer{Version: storedVersion, large: reply.Text.Large}
	switch {
	case reply.SessionLost:
		a.Reason, a.Status, a.sessionLost = reason.Unavailable, reply.Status, true
		a.Text = "the tool server had lost this agent's session, and did not run the call; try again"
	case reply.Response.Has("error"):
		a.Error = reply.Response["error"]
	case kind != guard.NoAnswer && reply.Response.Has("result") && reply.Status < 300:
		a.Result = reply.Response["result"]
	default:
		body := strings.TrimSpace(string(reply.Text.Bytes[:min(len(reply.Text.Bytes), maxQuoted)]))
		a.Status, a.Text = reply.Status, fmt.Sprintf("the tool server gave no MCP answer, but %q", body)
		if reply.Status != 0 {
			a.Text = fmt.Sprintf("the tool server answered with HTTP status %d and the body %q", reply.Status, body)
		}
		if kind != guard.Refusal {
			a.Reason = reason.OutcomeUnknown
		}
	}
	a.Others = reply.Response.With(nil)
	for _, name := range []string{"jsonrpc", "id", "result", "error"} {
		delete(a.Others, name)
	}
	return a
}

func omitted(why string) *answer { return &answer{Version: storedVersion, Omitted: true, Text: why} }

func (a *answer) stored() []byte {
	if a.large == nil && len(a.Result)+len(a.Error) <= 2*guard.MaxResult {
		if text := mcpwire.Encode(a); len(text) <= guard.MaxResult {
			return text
		}
	}
	short := omitted("it was too large to keep for a replay")
	short.Task = a.Task
	return mcpwire.Encode(short)
}

func restore(stored []byte) *answer {
	a := new(answer)
	if json.Unmarshal(stored, a) != nil || a.Version != storedVersion || a.Omitted && a.Text == "" {
		return omitted("it was not kept")
	}
	return a
}

// mayHaveHappened is advice for a model, which cannot set a key.
func mayHaveHappened(q *request) string {
	if q.keyless {
		return "this call may have happened, and it had no key, so calling again may do it twice; " +
			"find out whether it happened first"
	}
	return "this call may have happened; try again only with the same key"
}

func (a *answer) response(q *request, meta mcpwire.Fields) response {
	return response{a.forAgent(q, meta), a.large, a.sessionLost}
}

// forAgent returns the response, with the gateway's part of _meta, which the server cannot forge.
func (a *answer) forAgent(q *request, meta mcpwire.Fields) mcpwire.Object {
	if a.Status != 0 {
		meta[metaStatus] = a.Status
	}
	result := mcpwire.AsObject(a.Result)
	switch {
	case a.Omitted:
		meta[metaOmitted] = true
		return refusal(q, reason.AnswerUnavailable.Errorf("the tool server has answered this call, "+
			"so do not make it again, but the answer cannot be given: %s", a.Text), meta)
	case a.Error != nil:
		return a.Others.With(mcpwire.Fields{"jsonrpc": "2.0", "error": errorWith(a.Error, meta)})
	case a.Reason == reason.OutcomeUnknown:
		return refusal(q, a.Reason.Errorf("%s; %s", a.Text, mayHaveHappened(q)), meta)
	case a.Reason != "":
		return refusal(q, a.Reason.Errorf("%s", a.Text), meta)
	case result == nil:
		return failure(q, a.Text, meta)
	case !q.stateless() && result.Has("resultType") && result.Text("resultType") != "complete":
		// An older client would take it for a finished call with no content.
		text := fmt.Sprintf("the call is not finished: the tool server answered %.40q, which needs a client of MCP %s",
			result.Text("resultType"), mcpwire.Stateless)
		if q.method != callTool {
			return failure(q, text, meta)
		}
		result = result.WithDefaults(toolError(text))
	}
	m := methods[q.method]
	if !m.empty {
		result["_meta"] = mcpwire.Encode(result.Object("_meta").WithoutPrefix(metaPrefix).With(meta))
	}
	if q.stateless() {
		result = result.WithDefaults(mcpwire.Fields{"resultType": "complete"})
	}
	if q.stateless() && m.cacheable && result.Text("resultType") == "complete" {
		result = result.WithDefaults(toolserver.Cacheable)
	}
	return a.Others.With(mcpwire.Fields{"jsonrpc": "2.0", "result": result})
}

// errorWith puts the gateway's names into the data of a server's error, or into _meta if that is no object.
func errorWith(text json.RawMessage, meta mcpwire.Fields) json.RawMessage {
	failure := mcpwire.AsObject(text)
	if failure == nil {
		return text
	}
	member := "data"
	if failure.Has(member) && failure.Object(member) == nil {
		member = "_meta"
	}
	if failure.Has(member) || len(meta) > 0 {
		failure[member] = mcpwire.Encode(failure.Object(member).WithoutPrefix(metaPrefix).With(meta))
	}
	return mcpwire.Encode(failure)
}

// refusal is the gateway's own error.
func refusal(q *request, err error, meta mcpwire.Fields) mcpwire.Object {
	detail := rpc.Detail(err)
	meta[metaReason] = detail.Reason
	return failure(q, detail.Reason+": "+detail.Message, meta)
}

// failure is a tool's error where the method has those, so that the model gets to read it.
func failure(q *request, text string, meta mcpwire.Fields) mcpwire.Object {
	if q.method != callTool {
		return mcpwire.Failure(codeRefused, text, meta)
	}
	return mcpwire.Success(toolError(text).Object().With(mcpwire.Fields{"resultType": "complete", "_meta": meta}))
}

func toolError(text string) mcpwire.Fields {
	return mcpwire.Fields{"isError": true, "content": []mcpwire.Fields{{"type": "text", "text": text}}}
}
