package vectors

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/reason"
)

type guardVectors struct {
	Effect struct {
		Token, Key, Payload string
		PayloadDigest       []byte
	}
	Replies map[string]json.RawMessage
	Scripts []struct {
		Name, Want string
		Steps      [][2]string
	}
}

func TestGuardScripts(t *testing.T) {
	var vectors guardVectors
	load(t, "guard.json", &vectors)
	effect := guard.Effect{
		Token: vectors.Effect.Token, Key: vectors.Effect.Key, Payload: []byte(vectors.Effect.Payload),
	}
	for _, v := range vectors.Scripts {
		t.Run(v.Name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &script{t: t, vectors: &vectors, steps: v.Steps}
				g := guard.New(s, slog.New(slog.DiscardHandler))
				done, err := g.Do(t.Context(), effect, s)
				got := told(done.GetReceipt().GetOutcome(), err)
				if got == "read" {
					got += " " + string(done.Receipt.Result)
				}
				if done.GetReplayed() && err == nil {
					got = "replayed " + got
				}
				if err := g.Close(t.Context()); err != nil || got != v.Want || len(s.steps) > 0 {
					t.Errorf("got %s, want %s; steps left: %v; closing: %v", got, v.Want, s.steps, err)
				}
			})
		})
	}
}

// script is both the sink and the upstream.
type script struct {
	guard.Sink
	t       *testing.T
	vectors *guardVectors
	steps   [][2]string
	holders []string
}

func (s *script) answer(call string) string {
	if len(s.steps) == 0 || s.steps[0][0] != call {
		s.t.Errorf("the guard called %q, and the script has %v", call, s.steps)
		return string(reason.Invalid)
	}
	answer := s.steps[0][1]
	s.steps = s.steps[1:]
	return answer
}

func reply[M proto.Message](s *script, call string, message M) (M, error) {
	answer := s.answer(call)
	if err := errorOf(answer); err != nil {
		return message, err
	}
	return message, protojson.Unmarshal(s.vectors.Replies[answer], message)
}

func (s *script) Admit(_ context.Context, r *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	want := s.vectors.Effect
	if r.Token != want.Token || r.Key != want.Key || !bytes.Equal(r.PayloadDigest, want.PayloadDigest) {
		s.t.Errorf("the guard admitted %v", r)
	}
	if !slices.Contains(s.holders, r.Holder) {
		s.holders = append(s.holders, r.Holder)
	}
	verb := "admit"
	if r.GiveUp {
		verb = "give up"
	}
	return reply(s, fmt.Sprint(verb, " ", slices.Index(s.holders, r.Holder)+1), &apiv1.AdmitResponse{})
}

func (s *script) CheckPermit(_ context.Context, r *apiv1.CheckPermitRequest) (*apiv1.CheckPermitResponse, error) {
	return reply(s, "check "+r.Permit, &apiv1.CheckPermitResponse{})
}

func (s *script) Settle(_ context.Context, r *apiv1.SettleRequest) (*apiv1.SettleResponse, error) {
	words := []string{"settle", r.Permit, r.Outcome, r.ExternalRef, base64.StdEncoding.EncodeToString(r.Result)}
	if r.UpstreamFinished {
		words = append(words, "finished")
	}
	return reply(s, strings.Join(slices.DeleteFunc(words, func(w string) bool { return w == "" }), " "),
		&apiv1.SettleResponse{})
}

func (s *script) Act(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
	switch answer := s.answer("act " + attempt.ID); answer {
	case "done":
		return guard.Result{ExternalRef: "ref", Body: []byte("ok")}, nil
	case "oversized":
		return guard.Result{ExternalRef: "a\nb", Body: make([]byte, 66<<10+1)}, nil
	case "not done":
		return guard.Result{}, guard.NotDone(errors.New(answer))
	case "result lost":
		return guard.Result{}, guard.ResultLost(errors.New(answer))
	case "error":
		return guard.Result{}, errors.New(answer)
	default:
		return guard.Result{}, errorOf(answer)
	}
}
