package outbound

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
)

// head sends a HEAD request on a connection of its own. Such an answer has no body whose end would show that its
// handler has returned, and a handler may send its headers first. So the server is asked to close the connection
// when it is done, and the response's empty Body ends only then.
func (u *Upstream) head(request *http.Request) (*http.Response, error) {
	conn, err := u.dialAlone(request.Context())
	if err != nil {
		return nil, u.hide(ErrNotSent, err)
	}
	stop := context.AfterFunc(request.Context(), func() { conn.Close() })
	release := func() {
		stop()
		conn.Close()
	}
	request.Close = true
	limited := &io.LimitedReader{R: conn, N: maxHeaderBytes}
	rest := bufio.NewReader(limited)
	var response *http.Response
	err = request.Write(conn)
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		response, err = http.ReadResponse(rest, request) //nolint:bodyclose // It is http.NoBody.
	}
	if err != nil {
		release()
		return nil, u.hide(ErrNoAnswer, err)
	}
	limited.N = math.MaxInt64
	response.Body = &body{io.NopCloser(untilClosed{rest}), u, release}
	return response, nil
}

func (u *Upstream) dialAlone(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if u.URL.Scheme == "https" {
		return (&tls.Dialer{Config: u.dialer.TLSClientConfig}).DialContext(ctx, "tcp", u.address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", u.address)
}

// untilClosed is an empty body that ends when its connection does.
type untilClosed struct{ conn io.Reader }

func (r untilClosed) Read([]byte) (int, error) {
	if _, err := io.Copy(io.Discard, r.conn); err != nil {
		return 0, err
	}
	return 0, io.EOF
}
