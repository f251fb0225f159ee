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
	"github.com/rootfence/rootfence/internal/wire/intake"
)

// hurried is the socket of a caller that never pauses.
type hurried struct{ net.Conn }

func (hurried) Read([]byte) (int, error)       { return 1, nil }
func (hurried) Silence() (time.Duration, bool) { return 0, true }

// hangUpForASecond has the caller leave a proxied call on a new connection each millisecond.
func hangUpForASecond(t *testing.T, caller connlimit.Caller) (refusals int) {
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 20})
	proxies := &Proxies{door: intake.NewDoor(nil)}
	for range 1000 {
		time.Sleep(time.Millisecond)
		socket, _ := net.Pipe()
		conn, reply, ran := pool.Add(hurried{socket}), httptest.NewRecorder(), false
		conn.HandOver()
		_, _ = conn.Read(nil)
		ctx, hangUp := context.WithCancel(connlimit.NewContext(t.Context(), conn))
		hangUp()
		proxies.servePaced(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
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
