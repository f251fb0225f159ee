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

// The references in the ledger of calls whose answers do not say whether the tool acted.
const (
	toolErrorNote   = "the tool reported an error"
	serverErrorNote = "the server reported an error, before or after the tool ran"
	askedNote       = "the tool asked for input, and may have acted first"
	malformedNote   = "the server answered with a result that is no object"
	redirectNote    = "the server answered with a redirect, and no result"
)

// These are the errors by which MCP says no to a request, as HTTP does with a 4xx. Any other proves nothing:
// SDKs and relays report a timeout under many codes, and a stdio server may be a relay too.
var (
	// unreadCodes say that the server could not take the message in.
	unreadCodes = []int64{mcpwire.CodeHeaderMismatch, mcpwire.CodeUnsupportedVersion}
	// ambiguousCodes may also follow a tool's work: SDKs check a result afterwards, and pass on what a tool throws.
	ambiguousCodes = []int64{
		mcpwire.CodeParseError, mcpwire.CodeInvalidRequest, mcpwire.CodeMethodNotFound, mcpwire.CodeInvalidParams,
		mcpwire.CodeMissingCapability, codeResourceNotFound, codeURLElicitation,
	}
)

// observe names a whole answer in the terms of guard.Classify, which decides what it means for the permit.
// A tool's call counts as not run only if the answer shows that the server turned it away unread.
func observe(method string, reply toolserver.Reply) guard.Result {
	byStatus := guard.Result{Kind: guard.KindOfStatus(reply.Status), Status: reply.Status, Header: reply.Header}
	if byStatus.Kind == guard.SendAgain {
		// MCP gives these statuses no such meaning, so they do not free the key.
		byStatus.Kind = guard.Refusal
	}
	failure := reply.Response.Object("error")
	code := failure.Int("code")
	// A server that names the request's id has read the call. SDKs then derive a 4xx from whatever the tool threw.
	mayHaveRun := method == callTool && reply.Response.Has("id") && !slices.Contains(unreadCodes, code)
	byCode := byStatus.Kind == guard.Refusal &&
		(mayHaveRun || code == mcpwire.CodeInternalError || code == codeURLElicitation)
	switch {
	case reply.SessionLost:
		return guard.Result{Kind: guard.SendAgain}
	case reply.Status >= http.StatusMultipleChoices && byStatus.Kind == guard.Done:
		// An HTTP API may redirect to what it has made. In MCP only a result says that the work is done.
		return guard.Result{Kind: guard.FinalFailure, Status: reply.Status, ExternalRef: redirectNote}
	case reply.Status >= http.StatusMultipleChoices && !byCode:
		return byStatus
	case code == mcpwire.CodeInternalError:
		return guard.Result{Kind: guard.DoubtfulFailure, Status: mcpwire.CodeInternalError}
	case mayHaveRun && slices.Contains(ambiguousCodes, code):
		return guard.Result{Kind: guard.FinalFailure, ExternalRef: serverErrorNote}
	case mayHaveRun && byCode:
		// The server chose this status itself, so its owner may declare that it means "not processed".
		return guard.Result{Kind: guard.FinalFailure, Status: reply.Status, ExternalRef: serverErrorNote}
	case code == codeURLElicitation:
		return guard.Result{Kind: guard.SendAgain}
	case slices.Contains(unreadCodes, code), slices.Contains(ambiguousCodes, code):
		return guard.Result{Kind: guard.Refusal}
	case failure != nil:
		// It has no status, since a declaration about -32603, or about an HTTP status, says nothing of this code.
		return guard.Result{Kind: guard.DoubtfulFailure}
	case byStatus.Kind == guard.Started && reply.Result().AnnouncedTask() == nil:
		return byStatus
	case reply.Response != nil && !reply.Response.Has("error") && reply.Result() == nil:
		return guard.Result{Kind: guard.FinalFailure, ExternalRef: malformedNote}
	case method != callTool && reply.Result().AsksForInput():
		return guard.Result{Kind: guard.Done} // No tool has run, so the round counts as the method's result would.
	}
	return observeResult(reply.Result())
}

// observeResult takes neither a tool's error nor its question for proof that it did nothing. SDKs send an error for any
// exception, and MCP says of input_required only that input "is needed before the request can be completed".
func observeResult(result mcpwire.Object) guard.Result {
	switch {
	case result == nil:
		return guard.Result{Kind: guard.NoAnswer}
	case result.AsksForInput():
		return guard.Result{Kind: guard.FinalFailure, ExternalRef: askedNote}
	case result.AnnouncedTask() != nil:
		return guard.Result{Kind: guard.Started}
	case result.True("isError"):
		return guard.Result{Kind: guard.FinalFailure, ExternalRef: toolErrorNote}
	}
	return guard.Result{Kind: guard.Done}
}
