package edgeproxy

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
)

// hangUpForASecond has the caller leave a proxied call on a new connection each millisecond.
func hangUpForASecond(t *testing.T, caller connlimit.Caller) (refusals int) {
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 20, FreeStuckCallers: true})
	for range 1000 {
		time.Sleep(time.Millisecond)
		socket, _ := net.Pipe()
		conn, reply, ran := pool.Add(socket), httptest.NewRecorder(), false
		ctx, hangUp := context.WithCancel(connlimit.NewContext(t.Context(), conn))
		hangUp()
		servePaced(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			ran = true
			conn.Identify(caller)
		}), reply, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
		conn.Close()
		if refused := reply.Code == http.StatusTooManyRequests; refused == ran {
			t.Fatalf("a call got %d, and reached the proxy: %v", reply.Code, ran)
		} else if refused {
			refusals++
		}
	}
	return refusals
}

func TestOnlyKnownCallersThatKeepHangingUpGetProxiedCallsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known, strangers := hangUpForASecond(t, connlimit.Caller{Name: "a"}), hangUpForASecond(t, connlimit.Caller{})
		if known == 0 || strangers > 0 {
			t.Errorf("a known caller got %d refusals, and strangers %d", known, strangers)
		}
	})
}
