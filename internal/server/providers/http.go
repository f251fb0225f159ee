package providers

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// RevokePath returns where a provider sends Global Token Revocation, on any authority node.
func RevokePath(name string) string { return "/providers/" + name + "/revoke" }

// EventsPath returns where a provider pushes Shared Signals.
func EventsPath(name string) string { return "/providers/" + name + "/events" }

// Register adds the two endpoints.
func (r *Receiver) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST "+RevokePath("{name}"), r.serveRevocation)
	mux.HandleFunc("POST "+EventsPath("{name}"), r.serveEvent)
}

func (r *Receiver) serveRevocation(w http.ResponseWriter, request *http.Request) {
	body, unread := readBody(w, request)
	d := delivery{token: rpc.BearerKey(request.Header.Get("Authorization")), body: string(body), bearer: true}
	err := r.take(request.Context(), request.PathValue("name"), d, func(p *apiv1.Provider) (*signal, error) {
		if unread != nil {
			return nil, unread
		}
		return r.readRevocation(checking(request), p, d.token, body)
	})
	answer(w, err, http.StatusNoContent)
}

func (r *Receiver) serveEvent(w http.ResponseWriter, request *http.Request) {
	body, unread := readBody(w, request)
	d := delivery{token: string(body)}
	err := r.take(request.Context(), request.PathValue("name"), d, func(p *apiv1.Provider) (*signal, error) {
		if unread != nil {
			return nil, unread
		}
		return r.readEvent(checking(request), p, d.token)
	})
	// RFC 8935 has one status for all that is wrong with a token.
	if refused, ok := errors.AsType[*refusal](err); ok && refused != errTooLarge && refused != errUnknownProvider {
		err = &refusal{refused.Code, refused.Description, http.StatusBadRequest}
	}
	answer(w, err, http.StatusAccepted)
}

// checking outlasts a caller that hangs up, since only the end of a fetch of keys tells a forged token from one that
// the node cannot check.
func checking(request *http.Request) context.Context { return context.WithoutCancel(request.Context()) }

func readBody(w http.ResponseWriter, request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxToken))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, errTooLarge
	}
	return body, err
}

func answer(w http.ResponseWriter, err error, success int) {
	if err == nil {
		w.WriteHeader(success)
		return
	}
	refused, ok := errors.AsType[*refusal](err)
	if !ok {
		refused = refuse(http.StatusServiceUnavailable, "temporarily_unavailable", "%v; send it again", err)
		w.Header().Set("Retry-After", "1")
	}
	if refused.status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer error="invalid_token"`)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Language", "en")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(refused.status)
	_ = json.NewEncoder(w).Encode(refused) // A provider that misses this sends the event again.
}
