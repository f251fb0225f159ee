package guard

import (
	"net/http"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/declared"
)

// Kind is what the holder of a permit saw of its request. A kind that is not listed here counts as NoAnswer.
type Kind string

// The kinds. Each but NotSent and NoAnswer needs an answer whose end is proved.
const (
	// NotSent means that the request provably never left, or that the upstream has voided the attempt.
	NotSent Kind = "not_sent"
	// Done means that the upstream did the request. A 301, 302 or 303 is how many APIs answer once they have.
	// They turn a write away with a 301 or 302 too, as to a login page, so the outcome of such a one is unknown.
	// A 304 to a read stands for a 200. HTTP defines none for a write, where it may also mean that nothing was done.
	Done Kind = "done"
	// Refusal is another 3xx, a 4xx, or an error by which MCP refuses a request.
	Refusal Kind = "refusal"
	// SendAgain is an answer that by its protocol means "not processed; send it again": 307, 308, 421, 425, 429,
	// a 4xx with a header that asks for a retry, and MCP's lost session.
	// So are 401 and 407, which are about the service's own credential, and pass once that is mended.
	SendAgain Kind = "send_again"
	// FinalFailure is surely the handler's own last word: 501, 505, or the error that a worker or a tool returned.
	// So are MCP's input_required, and 406, by which frameworks report that they cannot render a handler's result.
	FinalFailure Kind = "final_failure"
	// Started means that the upstream has taken the request and works on: 202, or an MCP task.
	Started Kind = "started"
	// DoubtfulFailure may have come from an intermediary while the handler runs on: 408, 499,
	// another 5xx, or an internal error from MCP.
	DoubtfulFailure Kind = "doubtful_failure"
	// NoAnswer is a timeout, a broken connection, or an answer whose end is unproved.
	NoAnswer Kind = "no_answer"
)

// KindOfAnswer returns the kind of a whole HTTP answer from an API. Only its status and headers count, never its body.
func KindOfAnswer(status int, header http.Header) Kind {
	kind := KindOfStatus(status)
	asksForRetry := header.Get("Retry-After") != "" ||
		header.Get("Stripe-Should-Retry") == "true" || header.Get("X-Should-Retry") == "true"
	if kind == Refusal && status >= http.StatusBadRequest && asksForRetry {
		return SendAgain
	}
	return kind
}

// KindOfStatus is KindOfAnswer for an answer with no header that asks for a retry.
func KindOfStatus(status int) Kind {
	switch status {
	case http.StatusAccepted:
		return Started
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusNotModified:
		return Done
	case http.StatusTemporaryRedirect, http.StatusPermanentRedirect, http.StatusMisdirectedRequest, http.StatusTooEarly,
		http.StatusTooManyRequests, http.StatusUnauthorized, http.StatusProxyAuthRequired:
		return SendAgain
	case http.StatusNotAcceptable, http.StatusNotImplemented, http.StatusHTTPVersionNotSupported:
		return FinalFailure
	}
	switch {
	case declared.CanBeFinal(status):
		return DoubtfulFailure
	case status >= 200 && status < 300:
		return Done
	case status >= 300 && status < 500:
		return Refusal
	}
	return NoAnswer
}

// IsReadMethod reports whether HTTP defines the method as one that only reads.
func IsReadMethod(method string) bool {
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodOptions, "PROPFIND", "REPORT", "SEARCH", "QUERY":
		return true
	}
	return false
}

// Observation is all that a holder knows of one attempt.
type Observation struct {
	Kind Kind
	// Status is the HTTP status or JSON-RPC error code of a whole answer, or 0.
	Status int
	// Header is that of a whole HTTP answer, or nil.
	Header http.Header
	// Read says that the request only reads.
	Read bool
}

// SameKey is what a later call with the same key gets.
type SameKey string

// What the same key can get.
const (
	RunsAgain   SameKey = "runs"
	FirstAnswer SameKey = "first_answer"
	InProgress  SameKey = "in_progress"
)

// Verdict is what an observation means for its permit.
type Verdict struct {
	// Outcome is ident.Open if the permit stays open.
	Outcome ident.Outcome
	// Holds says that the request may still land, so a revoke's acknowledgement waits.
	Holds   bool
	SameKey SameKey
	// ReliesOn names the declaration without which the outcome would be another.
	ReliesOn string
	// WouldEnd names, if it Holds, the declaration that would have ended the attempt.
	WouldEnd string
}

// Classify decides whether a request can still land, and what happened. It guesses nothing:
// it goes by the observation and by the declarations of the service's owner, which may be nil.
func Classify(seen Observation, owner *apiv1.Declarations) Verdict {
	isFailure := seen.Kind == Refusal || seen.Kind == FinalFailure || seen.Kind == DoubtfulFailure
	if isFailure && declared.IsNotProcessed(owner, seen.Status) {
		return Verdict{Outcome: ident.NotProcessed, SameKey: RunsAgain, ReliesOn: declared.NotProcessed(seen.Status)}
	}
	if name := declared.NotSent(owner, seen.Status, seen.Header.Values); isFailure && name != "" {
		return Verdict{Outcome: ident.NotProcessed, SameKey: RunsAgain, ReliesOn: name}
	}
	switch seen.Kind {
	case NotSent:
		return Verdict{Outcome: ident.Failed, SameKey: RunsAgain}
	case SendAgain:
		return Verdict{Outcome: ident.NotProcessed, SameKey: RunsAgain}
	case Refusal:
		return ended(ident.Refused, "")
	}
	declarable := (seen.Kind == Started || seen.Kind == DoubtfulFailure) && declared.CanBeFinal(seen.Status)
	final := declarable && declared.IsFinal(owner, seen.Status)
	mayTurnAway := seen.Status == http.StatusMovedPermanently || seen.Status == http.StatusFound ||
		seen.Status == http.StatusNotModified
	switch {
	case seen.Read && owner.GetReadsHaveNoEffects():
		return ended(ident.Read, declared.Reads)
	case seen.Kind == Done && !seen.Read && mayTurnAway:
		return ended(ident.Unknown, "")
	case seen.Kind == Done:
		return ended(ident.Committed, "")
	case seen.Kind == FinalFailure:
		return ended(ident.Unknown, "")
	case final && seen.Kind == Started:
		return ended(ident.Committed, declared.FinalStatus(seen.Status))
	case final:
		return ended(ident.Unknown, declared.FinalStatus(seen.Status))
	}
	open := Verdict{Outcome: ident.Open, Holds: true, SameKey: InProgress, WouldEnd: declared.AnyTime}
	if seen.Kind == Started {
		open.SameKey = FirstAnswer
	}
	// This name is how the sink learns the status, for a later declaration. It knows by itself what is a read.
	if declarable {
		open.WouldEnd = declared.FinalStatus(seen.Status)
	} else if seen.Read {
		open.WouldEnd = declared.Reads
	}
	return open
}

func ended(outcome ident.Outcome, reliesOn string) Verdict {
	return Verdict{Outcome: outcome, SameKey: FirstAnswer, ReliesOn: reliesOn}
}
