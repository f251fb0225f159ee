package httpguard

import (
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
	if !forS3 {
		rpc.WriteProblem(w, err, w.Header().Get(receiptHeader))
		return
	}
	detail := rpc.Detail(err)
	writeS3Error(w, rpc.SetProblemHeaders(w.Header(), err), detail.Reason, detail.Message)
}
