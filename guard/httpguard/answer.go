package httpguard

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"strconv"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxReplayed is the longest body that a replay gets. The rest of a receipt's result is for the head.
	maxReplayed   = 64 << 10
	storedVersion = 1
	problemTypes  = "https://github.com/rootfence/rootfence/problem/"
)

// replayedHeaders are kept in the receipt, the most needed first.
var replayedHeaders = []string{"Content-Type", "Content-Encoding", "Content-Range", "Location", "Etag"}

// answer is the upstream's response. A receipt holds its exported fields as a line of JSON, and then the body.
type answer struct {
	Version int         `json:"v"`
	Status  int         `json:"status"`
	Header  http.Header `json:"header,omitempty"`
	// Omitted says that the body is missing, as opposed to empty.
	Omitted bool `json:"omitted,omitempty"`
	body    []byte
}

func (a *answer) stored() []byte {
	kept := answer{Version: storedVersion, Status: a.Status, Header: http.Header{}, Omitted: a.Omitted, body: a.body}
	if len(a.body) > maxReplayed {
		kept.Omitted, kept.body = true, nil
	}
	for _, name := range replayedHeaders {
		if value := a.Header.Get(name); value != "" {
			kept.Header.Set(name, value)
		}
	}
	for last := len(replayedHeaders) - 1; ; last-- {
		// These types always encode.
		head, _ := json.Marshal(kept)
		if len(head)+1+len(kept.body) <= guard.MaxResult {
			return append(append(head, '\n'), kept.body...)
		}
		kept.Header.Del(replayedHeaders[last])
	}
}

// restore returns a bare 200 for a permit that was settled as committed without an answer of this proxy's.
func restore(stored []byte) *answer {
	head, body, _ := bytes.Cut(stored, []byte("\n"))
	a := &answer{body: body}
	if json.Unmarshal(head, a) != nil || a.Version != storedVersion || !outbound.Finished(a.Status) {
		return &answer{Status: http.StatusOK, Omitted: true}
	}
	return a
}

func (a *answer) write(w http.ResponseWriter) {
	header := w.Header()
	// Nil keeps net/http from guessing a type that the upstream did not give.
	header["Content-Type"] = nil
	maps.Copy(header, a.Header)
	if a.Omitted {
		header.Set("Rootfence-Body-Omitted", "true")
		header.Del("Content-Encoding")
	}
	// An answer to HEAD keeps the length of the body that it describes.
	if a.Omitted || len(a.body) > 0 {
		header.Set("Content-Length", strconv.Itoa(len(a.body)))
	}
	w.WriteHeader(a.Status)
	// A caller that misses the answer asks again with its key.
	_, _ = w.Write(a.body)
}

func describeReceipt(header http.Header, done *apiv1.CommitResponse) {
	if done == nil {
		return
	}
	header.Set("Rootfence-Receipt", done.Receipt.Id)
	header.Set("Rootfence-Outcome", done.Receipt.Outcome)
	if done.Replayed {
		header.Set("Rootfence-Replayed", "true")
	}
}

// writeProblem answers in the format of RFC 9457.
func writeProblem(w http.ResponseWriter, err error) {
	detail, why := rpc.Detail(err), reason.Of(err)
	status := rpc.HTTPStatus(why)
	w.Header().Set(reason.Header, detail.Reason)
	w.Header().Set("Content-Type", "application/problem+json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if why.Temporary() || why == reason.InProgress {
		w.Header().Set("Retry-After", "1")
	}
	if why == reason.Unauthenticated {
		w.Header().Set("WWW-Authenticate", "Rootfence-Token")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(struct {
		Type   string `json:"type"`
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
		Reason string `json:"reason"`
	}{problemTypes + detail.Reason, http.StatusText(status), status, detail.Message, detail.Reason})
}
