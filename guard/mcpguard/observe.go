package mcpguard

import (
	"net/http"
	"slices"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
)

const (
	codeResourceNotFound = -32002
	codeURLElicitation   = -32042
)

// toolErrorNote is the reference in the ledger of a call whose result has isError.
const toolErrorNote = "the tool reported an error"

// refusalCodes are the errors by which MCP says no to a request, as HTTP does with a 4xx.
// Any other counts as an internal error: SDKs and relays report a timeout under many codes,
// and a stdio server may be a relay too.
var refusalCodes = []int64{
	mcpwire.CodeParseError, mcpwire.CodeInvalidRequest, mcpwire.CodeMethodNotFound, mcpwire.CodeInvalidParams,
	mcpwire.CodeHeaderMismatch, mcpwire.CodeMissingCapability, mcpwire.CodeUnsupportedVersion,
	codeResourceNotFound,
}

// observe names a whole answer in the terms of guard.Classify, which decides what it means for the permit.
func observe(reply toolserver.Reply) guard.Result {
	byStatus := guard.Result{Kind: guard.KindOfStatus(reply.Status), Status: reply.Status}
	if byStatus.Kind == guard.SendAgain {
		// MCP gives these statuses no such meaning, and a tool can cause one after it has acted.
		byStatus.Kind = guard.Refusal
	}
	failure := reply.Response.Object("error")
	code := failure.Int("code")
	// A 4xx status says no more than these two codes do.
	byCode := byStatus.Kind == guard.Refusal && (code == mcpwire.CodeInternalError || code == codeURLElicitation)
	switch {
	case reply.SessionLost:
		return guard.Result{Kind: guard.SendAgain}
	case reply.Status >= http.StatusMultipleChoices && !byCode:
		return byStatus
	case code == codeURLElicitation:
		return guard.Result{Kind: guard.SendAgain}
	case slices.Contains(refusalCodes, code):
		return guard.Result{Kind: guard.Refusal}
	case failure != nil:
		return guard.Result{Kind: guard.DoubtfulFailure, Status: mcpwire.CodeInternalError}
	case byStatus.Kind == guard.Started && kindOfResult(reply.Result()) != guard.Started:
		return byStatus
	}
	return observeResult(reply.Result())
}

// observeResult counts a tool's error as done: SDKs send one for any exception, whatever the tool did before it.
func observeResult(result mcpwire.Object) guard.Result {
	seen := guard.Result{Kind: kindOfResult(result)}
	if seen.Kind == guard.Done && result.True("isError") {
		seen.ExternalRef = toolErrorNote
	}
	return seen
}

func kindOfResult(result mcpwire.Object) guard.Kind {
	switch resultType := result.Text("resultType"); {
	case result == nil:
		return guard.NoAnswer
	case resultType == "input_required":
		return guard.SendAgain
	case result.Has("resultType") && resultType != "complete", result.Object("task") != nil:
		// A type that a later version adds may also mean that the work goes on.
		return guard.Started
	}
	return guard.Done
}
