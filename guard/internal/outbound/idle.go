package outbound

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/openfiles"
)

// A request that crosses the server's closing of its connection cannot be told from one that was carried out.
// So an idle connection is given up well before its server would close it.

const (
	// usualIdleTime is below common servers' keep-alive limits.
	usualIdleTime = time.Second
	// maxIdleTime is below the minute after which many balancers drop a connection, whatever its server says.
	maxIdleTime = 30 * time.Second
	// lingeringPart of the limit on open files is the budget of the connections that may idle for longer than usual.
	lingeringPart = 50
)

var lingering = sync.OnceValue(func() *openfiles.Account {
	return openfiles.NewBudget(openfiles.Limit() / lingeringPart).NewAccount()
})

// idleTimeAfter returns half of the time that an answer's Keep-Alive promises, within the two bounds.
func idleTimeAfter(header http.Header) time.Duration {
	values := header["Keep-Alive"]
	if len(values) != 1 {
		return usualIdleTime // Several hops have spoken.
	}
	promised := maxIdleTime * 2
	isPromised := false
	for part := range strings.SplitSeq(values[0], ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(part), "=")
		if strings.EqualFold(name, "timeout") {
			seconds, err := strconv.ParseUint(value, 10, 32)
			if err != nil {
				return usualIdleTime
			}
			promised, isPromised = min(promised, time.Duration(seconds)*time.Second), true
		}
	}
	if !isPromised {
		return usualIdleTime
	}
	return max(promised/2, usualIdleTime)
}

// noteKeepAlive takes the header of each answer, before anything is removed from it.
func (c *conn) noteKeepAlive(header http.Header) {
	if c.mayIdle = idleTimeAfter(header); c.mayIdle == usualIdleTime || c.lingers.Load() {
		return
	}
	if lingering().Take() {
		c.lingers.Store(true)
	} else {
		c.mayIdle = usualIdleTime
	}
}

// isFresh reports an idle connection that may take another request.
func (c *conn) isFresh() bool { return time.Since(c.idleSince) < c.mayIdle }

// abort ends any read or write under way. Every connection's last use is followed by it.
func (c *conn) abort() {
	if c.socket.Close(); c.lingers.Swap(false) {
		lingering().GiveBack()
	}
}
