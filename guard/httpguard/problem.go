package httpguard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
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

// refusalLog bounds the lines for each reason apart, so that a flood of one hides no other.
type refusalLog struct {
	mu       sync.Mutex
	limiters map[reason.Reason]*rate.Limiter
}

func (l *refusalLog) allows(why reason.Reason) bool {
	const perSecond, burst = 1, 20
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.limiters == nil {
		l.limiters = map[reason.Reason]*rate.Limiter{}
	}
	if l.limiters[why] == nil {
		l.limiters[why] = rate.NewLimiter(perSecond, burst)
	}
	return l.limiters[why].Allow()
}

// logRefusal tells the owner what the agent's SDK may hide. It leaves out the query, which may hold personal data.
func (p *Proxy) logRefusal(r *http.Request, err error) {
	if !p.refusals.allows(reason.Of(err)) {
		return
	}
	carrier := ""
	if parsed, err := token.Parse(r.Header.Get(gate.TokenHeader)); err == nil {
		carrier = parsed.Carrier.String()
	}
	request, _, _ := strings.Cut(r.Method+" "+r.URL.Path, token.Prefix)
	detail := rpc.Detail(err)
	message := "the proxy refused a request"
	if why := reason.Of(err); why == reason.OutcomeUnknown || why == reason.AnswerUnavailable {
		message = "the proxy could not give the API's answer"
	}
	p.log.Warn(message, "service", p.live.config.Service, "reason", detail.Reason,
		"detail", detail.Message, "request", fmt.Sprintf("%.200s", request), "claimedCarrier", carrier)
}

func writeProblem(w http.ResponseWriter, err error, forS3 bool) {
	detail, why := rpc.Detail(err), reason.Of(err)
	status, header := rpc.HTTPStatus(why), w.Header()
	header.Set(reason.Header, detail.Reason)
	header.Set("Content-Type", "application/problem+json")
	header.Set("X-Content-Type-Options", "nosniff")
	if why.Temporary() || why == reason.InProgress {
		header.Set("Retry-After", "1")
	}
	if why == reason.Unauthenticated {
		header.Set("WWW-Authenticate", "Rootfence-Token")
	}
	if forS3 {
		writeS3Error(w, status, detail.Reason, detail.Message)
		return
	}
	w.WriteHeader(status)
	document := problem{
		Type: problemTypes + detail.Reason, Title: http.StatusText(status), Status: status, Detail: detail.Message,
		Reason: detail.Reason, Receipt: header.Get(receiptHeader), Message: detail.Reason + ": " + detail.Message,
	}
	document.Error.Type, document.Error.Message = detail.Reason, document.Message
	// An agent that misses this asks again.
	_ = json.NewEncoder(w).Encode(document)
}
