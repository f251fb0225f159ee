package port

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

// The client is nearly four times as quick as it must be, and yet needs over 4 s for a third of the kernel's buffer.
func TestAClientThatReadsSteadilyIsNotDropped(t *testing.T) {
	const size, timeout = 8 << 20, 3 * time.Second
	address, _ := servePort(t, nil, timeout, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(make([]byte, size))
	})
	conn := must.Get(net.Dial("tcp", address))
	defer conn.Close()
	must.Get(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
	var slowly int64
	var err error
	for began := time.Now(); err == nil && time.Since(began) < 2*timeout; time.Sleep(100 * time.Millisecond) {
		var n int64
		n, err = io.CopyN(io.Discard, conn, 32<<10)
		slowly += n
	}
	if rest, restErr := io.Copy(io.Discard, conn); slowly+rest < size {
		t.Errorf("it got %d of %d bytes (%v)", slowly+rest, size, errors.Join(err, restErr))
	}
}
