package guard_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/reason"
)

// race is one call of Do, on a fake clock, with something going wrong at a chosen moment.
type race struct {
	sink   *fakeSink
	cancel context.CancelFunc
}

func (r *race) fence() { r.sink.change(func() { r.sink.fenced = true }) }

func (r *race) resolve(outcome string) {
	r.sink.change(func() { r.sink.attempts[0].receipt = &apiv1.Receipt{Outcome: outcome} })
}

// hook stands in for one call to the sink. With a nil error the call goes through afterwards.
type hook func(r *race, apply func() error) error

func loseReply(_ *race, apply func() error) error { _ = apply(); return errLost }
func refuse(err error) hook                       { return func(*race, func() error) error { return err } }
func before(f func(*race)) hook                   { return func(r *race, _ func() error) error { f(r); return nil } }
func answer(err error) func(*race) error          { return func(*race) error { return err } }

func cancelAnd(h hook) hook {
	return func(r *race, apply func() error) error { r.cancel(); return h(r, apply) }
}

func TestRaces(t *testing.T) {
	for name, w := range ways {
		t.Run(name, func(t *testing.T) { testRaces(t, w) })
	}
}

func testRaces(t *testing.T, w way) {
	digest := sha256.Sum256(effect.Payload)
	for _, test := range []struct {
		name string
		// hooks are keyed by "KIND N" for the nth call, or by "KIND" for all.
		hooks map[string]hook
		act   func(*race) error

		// want is the receipt's outcome or the error's reason, and ledger what the sink has after Close.
		want   string
		acts   int
		ledger []string
	}{
		{name: "nothing goes wrong", want: "committed", acts: 1, ledger: []string{"committed"}},
		{name: "revoked", hooks: map[string]hook{"admit 1": before((*race).fence)}, want: "REVOKED"},
		{
			name:  "a stale view is the caller's to retry",
			hooks: map[string]hook{"admit 1": refuse(errStale)}, want: "STALE_VIEW",
		},
		{
			name:  "a lost permit is asked for again by the same holder",
			hooks: map[string]hook{"admit 1": loseReply, "admit 2": refuse(errStale)},
			want:  "committed", acts: 1, ledger: []string{"committed"},
		},
		{
			name: "the caller leaves while its permit is lost",
			hooks: map[string]hook{
				"admit 1": loseReply, "admit 2": cancelAnd(refuse(errStale)), "give up 1": refuse(errLost),
			},
			want: "OUTCOME_UNKNOWN", ledger: []string{"failed"},
		},
		{
			name:  "no admit is ever answered",
			hooks: map[string]hook{"admit": loseReply},
			want:  "OUTCOME_UNKNOWN", ledger: []string{"failed"},
		},
		{
			name: "a holder whose admit may be on its way is barred when another has the key",
			hooks: map[string]hook{
				"admit 1": refuse(errLost),
				"admit 2": before(func(r *race) { r.sink.open(effect.Key, digest[:]) }),
			},
			want: "IN_PROGRESS", ledger: []string{"open", "failed"},
		},
		{
			name:  "a resolver voids the lost permit",
			hooks: map[string]hook{"admit 1": loseReply, "admit 2": before(func(r *race) { r.resolve("failed") })},
			want:  "committed", acts: 1, ledger: []string{"failed", "committed"},
		},
		{
			name:  "the fence comes between admit and check",
			hooks: map[string]hook{"check 1": before((*race).fence)},
			want:  "REVOKED", ledger: []string{"failed"},
		},
		{
			name:  "the view goes stale between admit and check",
			hooks: map[string]hook{"check 1": refuse(errStale), "admit 2": refuse(errStale)},
			want:  "STALE_VIEW", ledger: []string{"failed"},
		},
		{
			name:  "every check says stop",
			hooks: map[string]hook{"check": refuse(errStale)},
			want:  "UNAVAILABLE", ledger: []string{"failed", "failed", "failed"},
		},
		{
			name:  "a check whose answer is lost is no permission",
			hooks: map[string]hook{"check": loseReply},
			want:  "UNAVAILABLE", ledger: []string{"failed"},
		},
		{
			name:  "the caller leaves before the act",
			hooks: map[string]hook{"check 1": before(func(r *race) { r.cancel() })},
			want:  "UNAVAILABLE", ledger: []string{"failed"},
		},
		{name: "an unmarked error", act: answer(io.EOF), want: "OUTCOME_UNKNOWN", acts: 1, ledger: []string{"open"}},
		{
			name: "not done", act: answer(fmt.Errorf("wrapped: %w", guard.NotDone(io.EOF))),
			want: "UNAVAILABLE", acts: 1, ledger: []string{"failed"},
		},
		{
			name: "only one of two errors is not done", act: answer(errors.Join(guard.NotDone(io.EOF), io.EOF)),
			want: "OUTCOME_UNKNOWN", acts: 1, ledger: []string{"open"},
		},
		{
			name: "the result is lost", act: answer(guard.ResultLost(io.EOF)),
			want: "unknown", acts: 1, ledger: []string{"unknown"},
		},
		{
			name: "the caller leaves during the act", act: func(r *race) error { r.cancel(); return nil },
			want: "committed", acts: 1, ledger: []string{"committed"},
		},
		{
			name:  "a settlement is retried",
			hooks: map[string]hook{"settle 1": refuse(errStale), "settle 2": loseReply},
			want:  "committed", acts: 1, ledger: []string{"committed"},
		},
		{
			name:  "a settlement outlives its caller, who is not told that nothing happened",
			hooks: map[string]hook{"settle 1": cancelAnd(refuse(errStale)), "settle 2": refuse(errStale)},
			want:  "OUTCOME_UNKNOWN", acts: 1, ledger: []string{"committed"},
		},
		{
			name:  "the service's key is revoked during the act",
			hooks: map[string]hook{"settle 1": refuse(reason.Unauthenticated.Errorf("revoked key"))},
			want:  "OUTCOME_UNKNOWN", acts: 1, ledger: []string{"committed"},
		},
		{
			name:  "the settlement is refused for good",
			hooks: map[string]hook{"settle": refuse(reason.Invalid.Errorf("no such permit"))},
			want:  "OUTCOME_UNKNOWN", acts: 1, ledger: []string{"open"},
		},
		{
			name: "a resolver voided first",
			act:  func(r *race) error { r.resolve("failed"); return guard.NotDone(io.EOF) },
			want: "UNAVAILABLE", acts: 1, ledger: []string{"failed"},
		},
		{
			name: "a resolver found what the holder lost",
			act:  func(r *race) error { r.resolve("committed"); return guard.ResultLost(io.EOF) },
			want: "committed", acts: 1, ledger: []string{"committed"},
		},
		{
			name: "an operator abandoned first", act: func(r *race) error { r.resolve("abandoned"); return nil },
			want: "abandoned", acts: 1, ledger: []string{"abandoned"},
		},
		{
			name: "a broken resolver failed an effect that happened",
			act:  func(r *race) error { r.resolve("failed"); return nil },
			want: "OUTCOME_UNKNOWN", acts: 1, ledger: []string{"failed"},
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				// A race with the check needs a check of its own.
				racesCheck := test.hooks["check"] != nil || test.hooks["check 1"] != nil
				r, acts := &race{sink: &fakeSink{checksAdmissions: w.checked && !racesCheck}, cancel: cancel}, 0
				r.sink.around = func(kind string, n int, apply func() error) error {
					for _, name := range []string{kind, fmt.Sprint(kind, " ", n)} {
						if h := test.hooks[name]; h != nil {
							if err := h(r, apply); err != nil {
								return err
							}
						}
					}
					return apply()
				}
				g := newGuard(r.sink)
				response, err := w.do(ctx, g, r.sink, guard.Func(func(
					context.Context, guard.Attempt, []byte,
				) (guard.Result, error) {
					acts++
					if test.act != nil {
						return guard.Result{}, test.act(r)
					}
					return guard.Result{}, nil
				}))
				closeGuard(t, g)
				got := response.GetReceipt().GetOutcome() + string(reason.Of(err))
				ledger := r.sink.outcomes()
				if got != test.want || acts != test.acts || !slices.Equal(ledger, test.ledger) {
					t.Errorf("got %s (%v), %d acts and %v; want %s, %d and %v",
						got, err, acts, ledger, test.want, test.acts, test.ledger)
				}
			})
		})
	}
}

func returning(result guard.Result, err error) guard.Upstream {
	return guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) { return result, err })
}

func TestAReplayGetsTheFirstResultEvenAfterTheFence(t *testing.T) {
	sink := &fakeSink{}
	g := newGuard(sink)
	first, err := g.Do(t.Context(), effect, guard.Func(func(
		_ context.Context, a guard.Attempt, payload []byte,
	) (guard.Result, error) {
		return guard.Result{ExternalRef: a.Carrier.String() + " " + a.Key, Body: payload}, nil
	}))
	if err != nil || first.Replayed {
		t.Fatal(first, err)
	}
	sink.fenced = true
	again, err := g.Do(t.Context(), effect, returning(guard.Result{Body: []byte("second")}, nil))
	if err != nil || !again.Replayed || string(again.Receipt.Result) != "hello" ||
		again.Receipt.ExternalRef != "run/1/1 k" {
		t.Errorf("the replay got %v, %v", again, err)
	}
	other := effect
	other.Payload = []byte("another")
	if _, err := g.Do(t.Context(), other, returning(guard.Result{}, nil)); !errors.Is(err, reason.KeyReused) {
		t.Errorf("another payload got %v", err)
	}
}

func TestAPanicLeavesThePermitOpen(t *testing.T) {
	sink := &fakeSink{}
	defer func() {
		recovered, ledger := recover(), sink.outcomes()
		if recovered != "boom" || !slices.Equal(ledger, []string{"open"}) {
			t.Errorf("recovered %v, with the ledger %v", recovered, ledger)
		}
	}()
	panics := func(context.Context, guard.Attempt, []byte) (guard.Result, error) { panic("boom") }
	_, _ = newGuard(sink).Do(t.Context(), effect, guard.Func(panics))
}

func TestASlowActShowsSignsOfLifeUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, lastCheck, longestSilence := &fakeSink{}, time.Now(), time.Duration(0)
		noteSilence := func() { sink.change(func() { longestSilence = max(longestSilence, time.Since(lastCheck)) }) }
		sink.around = func(kind string, n int, apply func() error) error {
			if kind == "check" && n > 1 {
				noteSilence()
				sink.change(func() { lastCheck = time.Now() })
				return errLost
			}
			return apply()
		}
		_, err := newGuard(sink).Do(t.Context(), effect, guard.Func(func(
			context.Context, guard.Attempt, []byte,
		) (guard.Result, error) {
			time.Sleep(time.Minute)
			noteSilence()
			return guard.Result{}, io.EOF
		}))
		synctest.Wait()
		ended := time.Now()
		time.Sleep(time.Minute)
		sink.change(func() {
			if !errors.Is(err, io.EOF) || longestSilence > 600*time.Millisecond || lastCheck.After(ended) {
				t.Errorf("got %v, a silence of %v, and a check %v after the end",
					err, longestSilence, lastCheck.Sub(ended))
			}
		})
	})
}

func TestAResultThatCannotBeKeptStillSettles(t *testing.T) {
	result := guard.Result{ExternalRef: "line\nbreak", Body: make([]byte, guard.MaxResult+1)}
	response, err := newGuard(&fakeSink{}).Do(t.Context(), effect, returning(result, nil))
	r := response.GetReceipt()
	if !errors.Is(err, reason.AnswerUnavailable) || r.Outcome != "committed" || r.ExternalRef != "" || r.Result != nil {
		t.Errorf("got %v, %v", r, err)
	}
}

func TestAnUpstreamsErrorIsReachableButNotItsReason(t *testing.T) {
	cause := &fs.PathError{Op: "send", Err: reason.Revoked.Errorf("some other call")}
	_, err := newGuard(&fakeSink{}).Do(t.Context(), effect, returning(guard.Result{}, cause))
	if found, _ := errors.AsType[*fs.PathError](err); found != cause || !errors.Is(err, cause) {
		t.Errorf("%v hides its cause", err)
	}
	if errors.Is(err, reason.Revoked) || reason.Of(err) != reason.OutcomeUnknown ||
		reason.ToProto(err).Reason != "OUTCOME_UNKNOWN" {
		t.Errorf("%v takes on the reason of its cause", err)
	}
}

func TestAnInnerGuardsNotDoneDoesNotSpeakForTheOuterEffect(t *testing.T) {
	_, inner := newGuard(&fakeSink{}).Do(t.Context(), effect, returning(guard.Result{}, guard.NotDone(io.EOF)))
	sink := &fakeSink{}
	_, err := newGuard(sink).Do(t.Context(), effect, returning(guard.Result{}, inner))
	if ledger := sink.outcomes(); reason.Of(err) != reason.OutcomeUnknown || ledger[0] != "open" {
		t.Errorf("got %v, with the ledger %v", err, ledger)
	}
}

func TestCloseReportsASettlementThatNeverArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(&fakeSink{around: func(kind string, _ int, apply func() error) error {
			if kind == "settle" {
				return errLost
			}
			return apply()
		}})
		_, err := g.Do(t.Context(), effect, returning(guard.Result{}, nil))
		if reason.Of(err) != reason.OutcomeUnknown {
			t.Errorf("Do got %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := g.Close(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Close got %v", err)
		}
		if g.Close(t.Context()) == nil {
			t.Error("a second Close says that all was settled")
		}
	})
}

// instantSink costs almost nothing, so that a benchmark shows the guard alone.
type instantSink struct {
	guard.Sink
	admitted apiv1.AdmitResponse
	checked  apiv1.CheckPermitResponse
	settled  apiv1.SettleResponse
}

func (s *instantSink) Admit(context.Context, *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	return &s.admitted, nil
}

func (s *instantSink) CheckPermit(context.Context, *apiv1.CheckPermitRequest) (*apiv1.CheckPermitResponse, error) {
	return &s.checked, nil
}

func (s *instantSink) Settle(context.Context, *apiv1.SettleRequest) (*apiv1.SettleResponse, error) {
	return &s.settled, nil
}

func BenchmarkDo(b *testing.B) {
	sink := &instantSink{}
	sink.checked.Proceed, sink.settled.Receipt = true, &apiv1.Receipt{Outcome: "committed"}
	g, upstream := newGuard(sink), returning(guard.Result{}, nil)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := g.Do(b.Context(), effect, upstream); err != nil {
			b.Fatal(err)
		}
	}
}
