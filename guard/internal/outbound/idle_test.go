package outbound

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestAConnectionIdlesForHalfOfWhatItsServerPromises(t *testing.T) {
	for lines, want := range map[string]time.Duration{
		"":                                 usualIdleTime,
		"Keep-Alive:max=100":               usualIdleTime,
		"Keep-Alive:timeout=1":             usualIdleTime,
		"Keep-Alive:timeout=-9":            usualIdleTime,
		"Keep-Alive:timeout=9|Keep-Alive:": usualIdleTime,
		"Keep-Alive:max=9, Timeout=5":      2500 * time.Millisecond,
		"Keep-Alive:timeout=6, timeout=60": 3 * time.Second,
		"Keep-Alive:timeout=4000000000":    maxIdleTime,
	} {
		if got := idleTimeAfter(headerOfLines(lines)); got != want {
			t.Errorf("after %q it idles for %v, want %v", lines, got, want)
		}
	}
}

func TestOnlyAConnectionThatItsServerKeepsOutlastsAPause(t *testing.T) {
	for header, want := range map[string]int32{"Keep-Alive: timeout=75": 1, "A: b": 2} {
		upstream, connections := scripted(t, false, func(c net.Conn) {
			_, _ = io.WriteString(c, "HTTP/1.1 200 OK\r\n"+header+"\r\nContent-Length: 0\r\n\r\n")
		})
		get(t, upstream)
		time.Sleep(usualIdleTime * 3 / 2)
		if get(t, upstream); connections.Load() != want {
			t.Errorf("with %q, two requests took %d connections", header, connections.Load())
		}
		c := upstream.takeIdle()
		if c.abort(); c.lingers.Load() {
			t.Error("a closed connection has kept its place")
		}
	}
}
