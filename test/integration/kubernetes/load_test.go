//go:build integration && linux

package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

const serviceHost = "fence.default.svc.cluster.local"

func (w *world) secret(t *testing.T, name, key string) []byte {
	var secret struct{ Data map[string][]byte }
	localtest.Eventually(t, func() error { return w.get("secrets/"+name, &secret) })
	return secret.Data[key]
}

func (w *world) security(t *testing.T) *tls.Config {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(w.secret(t, "fence-trust", "ca.pem"))
	return &tls.Config{RootCAs: pool}
}

// dialService stands in for kube-proxy.
func (w *world) dialService(ctx context.Context, _ string) (net.Conn, error) {
	edges, err := w.addresses("fence")
	if len(edges) == 0 {
		return nil, errors.Join(errors.New("no edge is ready"), err)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", edges[rand.N(len(edges))].IP+":7400")
}

// connect returns a client of the edges' Service, with the operator's key.
func (w *world) connect(t *testing.T) (c *client.Client) {
	config := client.Config{
		URLs: []string{"https://" + serviceHost}, Key: string(w.secret(t, "fence-operator", "key")),
		TLS: w.security(t), Dial: w.dialService,
	}
	localtest.Eventually(t, func() (err error) {
		c, err = client.New(t.Context(), config)
		return err
	})
	t.Cleanup(func() { c.Close() })
	return c
}

// load is an agent that makes payments, and keeps the receipts.
type load struct {
	client *client.Client
	token  string
	// receipts has the ids by the payments' keys.
	receipts sync.Map
	stop     func()
}

func (w *world) startLoad(t *testing.T) *load {
	l := &load{client: w.connect(t), token: w.carrier(t, "load", "payments")}
	ctx, cancel := context.WithCancel(t.Context())
	var paying sync.WaitGroup
	for payer := range 4 {
		paying.Go(func() {
			for n := 0; pause.For(ctx, 40*time.Millisecond); n++ {
				_, _ = l.pay(ctx, fmt.Sprint(payer, "-", n)) // Only a confirmed payment has to last.
			}
		})
	}
	l.stop = func() {
		cancel()
		paying.Wait()
	}
	t.Cleanup(l.stop)
	return l
}

// pay reports whether the key's first receipt, if it had one, came back.
func (l *load) pay(ctx context.Context, key string) (same bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	request := &apiv1.CommitRequest{Token: l.token, Key: key, Payload: []byte(`{"to":"alice","cents":1}`)}
	response, err := l.client.Commit(ctx, "payments", request)
	if err != nil {
		return false, err
	}
	first, _ := l.receipts.LoadOrStore(key, response.Receipt.Id)
	return first == response.Receipt.Id, nil
}

func (l *load) goesOn(t *testing.T) {
	localtest.Eventually(t, func() error {
		_, err := l.pay(t.Context(), fmt.Sprint("after-", rand.Uint64()))
		return err
	})
}

// checkNothingLost repeats every payment that was confirmed.
func (l *load) checkNothingLost(t *testing.T) {
	var checking sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	count, places := 0, make(chan struct{}, 32)
	for key := range l.receipts.Range {
		count++
		places <- struct{}{}
		checking.Go(func() {
			same, err := l.pay(ctx, key.(string))
			for err != nil && pause.For(ctx, tick) {
				same, err = l.pay(ctx, key.(string))
			}
			if <-places; err == nil && !same {
				t.Errorf("the payment %s got another receipt", key)
			}
		})
	}
	checking.Wait()
	must.Do(t, ctx.Err())
	t.Logf("checked %d payments", count)
}
