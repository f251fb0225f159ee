package httpguard

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/wire/onloop"
	"github.com/rootfence/rootfence/test/must"
)

// slowWorld is an edge whose peers and authority are slow once it has been paused. It runs one call.
type slowWorld struct {
	onloop.Call
	serve       func()
	wasPaused   atomic.Bool
	savedOnLoop bool
}

func (w *slowWorld) Serve()              { w.serve() }
func (*slowWorld) Ended()                {}
func (*slowWorld) Left()                 {}
func (*slowWorld) Load() ([]byte, error) { return nil, nil }
func (w *slowWorld) HasSettings() bool   { return !w.wasPaused.Load() }
func (w *slowWorld) awaitSettings() bool { return w.answer() == nil }

// Save cannot sleep: the fake clock would stand still for whoever waits for the keeper's lock.
func (w *slowWorld) Save([]byte) error {
	w.savedOnLoop = w.savedOnLoop || w.IsOnLoop()
	return nil
}

func (w *slowWorld) answer() error {
	if w.wasPaused.Load() {
		time.Sleep(time.Second / 2)
	}
	return nil
}

func (w *slowWorld) witnesses(context.Context, []byte) ([][]byte, error) { return nil, w.answer() }

func TestACallThatWasPausedLeavesItsLoopBeforeItWaits(t *testing.T) {
	receive := func(x *exchange, header http.Header) error {
		x.limit = newTimeLimit(time.Minute, time.Minute, 0, func() {})
		defer x.limit.watch(context.Background(), context.Background)()
		body := io.NopCloser(strings.NewReader("done"))
		return x.receive(&http.Response{StatusCode: http.StatusOK, Header: header, ContentLength: 4, Body: body})
	}
	for name, step := range map[string]func(x *exchange) error{
		"the secrets":  func(x *exchange) error { return x.refresh(x.call) },
		"the settings": func(x *exchange) error { return x.checkStillLeftOut(http.Header{"Cookie": {"a"}}) },
		"a head":       func(x *exchange) error { return receive(x, http.Header{"Etag": {"1"}}) },
		"a body":       func(x *exchange) error { return receive(x, http.Header{}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			w, file := new(slowWorld), credentialIn(filepath.Join(t.TempDir(), "credential"))
			file.write(t, "X-Key: the-first-secret")
			proxy := must.Get(New(Config{
				Upstream: "http://127.0.0.1", CredentialFile: string(file),
				Current: w.awaitSettings, Witnesses: w.witnesses, Store: w,
			}))
			h := &handler{Proxy: proxy, rules: must.Get(proxy.live.current()), onLoop: &w.Call}
			must.Do(t, h.upstream.MaskSecrets(nil))
			x := &exchange{handler: h, call: &call{sender: h.rules}}
			ctx := onloop.NewContext(t.Context(), &w.Call)
			x.relay.r = httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
			var resumed time.Time
			var err error
			w.serve = func() {
				if err = step(x); err != nil || !w.IsOnLoop() {
					return
				}
				file.write(t, "X-Key: the-second-secret")
				w.wasPaused.Store(true)
				resumed = time.Now()
				err = step(x)
			}
			runners := new(onloop.Runners)
			defer runners.Stop()
			if w.Start(runners, w); resumed.IsZero() {
				t.Fatalf("for %s, the call left its loop with nothing to wait for (%v)", name, err)
			} else if waited := time.Since(resumed); waited > 0 || w.savedOnLoop {
				t.Errorf("for %s, the loop waited %v, and for the disk: %v", name, waited, w.savedOnLoop)
				return
			}
			if w.Finish(); err != nil || time.Since(resumed) == 0 {
				t.Errorf("for %s, the call waited %v, and got %v", name, time.Since(resumed), err)
			}
			time.Sleep(time.Minute) // Questions in the background end.
		})
	}
}
