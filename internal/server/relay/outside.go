package relay

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/oauth2"
)

// maxOutsideConnections is for one host.
const maxOutsideConnections = 128

// Outside calls the URLs that an operator has set for other systems.
type Outside struct{ client http.Client }

// NewOutside returns a client that gives each call so much time, and follows no redirect: that would
// drop a body, or lead where the operator did not.
func NewOutside(timeout time.Duration) *Outside {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxOutsideConnections, maxOutsideConnections
	return &Outside{http.Client{
		Transport: transport, Timeout: timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// TrustOnly replaces the system's certificate authorities. Call it before the first call.
func (o *Outside) TrustOnly(pem string) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(pem))
	o.client.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}
}

// Do is http.Client.Do, but its error lacks the URL, whose path may be a secret.
func (o *Outside) Do(request *http.Request) (*http.Response, error) {
	answer, err := o.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, failure.Err
	}
	return answer, err
}

// Close closes the idle connections.
func (o *Outside) Close() { o.client.CloseIdleConnections() }

// ForOAuth returns a context with which golang.org/x/oauth2 makes its calls through this client.
func (o *Outside) ForOAuth(ctx context.Context) context.Context {
	return context.WithValue(ctx, oauth2.HTTPClient, &o.client)
}
