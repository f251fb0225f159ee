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

// The references in the ledger of a call whose result has isError, and of one that got an error of ambiguousCodes.
const (
	toolErrorNote   = "the tool reported an error"
	serverErrorNote = "the server reported an error, before or after the tool ran"
)

// These are the errors by which MCP says no to a request, as HTTP does with a 4xx. Any other proves nothing:
// SDKs and relays report a timeout under many codes, and a stdio server may be a relay too.
var (
	// unreadCodes say that the server could not take the message in.
	unreadCodes = []int64{mcpwire.CodeHeaderMismatch, mcpwire.CodeUnsupportedVersion}
	// ambiguousCodes may also follow a tool's work: SDKs check a result afterwards, and pass on what a tool throws.
	ambiguousCodes = []int64{
		mcpwire.CodeParseError, mcpwire.CodeInvalidRequest, mcpwire.CodeMethodNotFound, mcpwire.CodeInvalidParams,
		mcpwire.CodeMissingCapability, codeResourceNotFound,
	}
)

// observe names a whole answer in the terms of guard.Classify, which decides what it means for the permit.
func observe(method string, reply toolserver.Reply) guard.Result {
	byStatus := guard.Result{Kind: guard.KindOfStatus(reply.Status), Status: reply.Status}
	if byStatus.Kind == guard.SendAgain {
		// MCP gives these statuses no such meaning, and a tool can cause one after it has acted.
		byStatus.Kind = guard.Refusal
	}
	failure := reply.Response.Object("error")
	code := failure.Int("code")
	// SDKs derive a 4xx status from the code, so it says no more than these codes do.
	mayHaveActed := method == callTool && reply.Response.Has("id") && slices.Contains(ambiguousCodes, code)
	byCode := byStatus.Kind == guard.Refusal &&
		(mayHaveActed || code == mcpwire.CodeInternalError || code == codeURLElicitation)
	switch {
	case reply.SessionLost:
		return guard.Result{Kind: guard.SendAgain}
	case reply.Status >= http.StatusMultipleChoices && !byCode:
		return byStatus
	case code == codeURLElicitation:
		return guard.Result{Kind: guard.SendAgain}
	case mayHaveActed:
		return guard.Result{Kind: guard.FinalFailure, ExternalRef: serverErrorNote}
	case slices.Contains(unreadCodes, code), slices.Contains(ambiguousCodes, code):
		return guard.Result{Kind: guard.Refusal}
	case code == mcpwire.CodeInternalError:
		return guard.Result{Kind: guard.DoubtfulFailure, Status: mcpwire.CodeInternalError}
	case failure != nil:
		// It has no status, since a declaration about -32603, or about an HTTP status, says nothing of this code.
		return guard.Result{Kind: guard.DoubtfulFailure}
	case byStatus.Kind == guard.Started && kindOfResult(reply.Result()) != guard.Started:
		return byStatus
	}
	return observeResult(reply.Result())
}

// observeResult takes a tool's error for no proof: SDKs send one for any exception, whatever the tool did before it.
func observeResult(result mcpwire.Object) guard.Result {
	seen := guard.Result{Kind: kindOfResult(result)}
	if seen.Kind == guard.Done && result.True("isError") {
		seen.Kind, seen.ExternalRef = guard.FinalFailure, toolErrorNote
	}
	return seen
}

func kindOfResult(result mcpwire.Object) guard.Kind {
	switch {
	case result == nil:
		return guard.NoAnswer
	case result.Text("resultType") == "input_required":
		return guard.SendAgain
	case result.AnnouncedTask() != nil:
		return guard.Started
	}
	return guard.Done
}
