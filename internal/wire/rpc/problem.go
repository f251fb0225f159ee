package rpc

import (
	"encoding/json"
	"net/http"

	"github.com/rootfence/rootfence/reason"
)

const problemTypes = "https://github.com/rootfence/rootfence/problem/"

// problem is a document of RFC 9457.
type problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
	Reason string `json:"reason"`
	// Receipt is the id of the key's receipt, if it has one.
	Receipt string `json:"receipt,omitempty"`
	// Message and Error say it again where SDKs look. Stripe's takes a body without Error for a success.
	Message string `json:"message"`
	Error   struct {
		Type    string `json:"type"`
		Message string `json:"message"`
	} `json:"error"`
}

// SetProblemHeaders sets the headers of a refusal at a service's own port, and returns its status.
func SetProblemHeaders(header http.Header, err error) (status int) {
	why := reason.Of(err)
	header.Set(reason.Header, Detail(err).Reason)
	header.Set("Content-Type", "application/problem+json")
	header.Set("X-Content-Type-Options", "nosniff")
	if why.Temporary() || why == reason.InProgress {
		header.Set("Retry-After", "1")
	}
	if why == reason.Unauthenticated {
		header.Set("WWW-Authenticate", "Rootfence-Token")
	}
	return HTTPStatus(why)
}

// WriteProblem refuses a request at a service's own port. receipt may be empty.
func WriteProblem(w http.ResponseWriter, err error, receipt string) {
	detail, status := Detail(err), SetProblemHeaders(w.Header(), err)
	w.WriteHeader(status)
	document := problem{
		Type: problemTypes + detail.Reason, Title: http.StatusText(status), Status: status, Detail: detail.Message,
		Reason: detail.Reason, Receipt: receipt, Message: detail.Reason + ": " + detail.Message,
	}
	document.Error.Type, document.Error.Message = detail.Reason, document.Message
	// An agent that misses this asks again.
	_ = json.NewEncoder(w).Encode(document)
}
