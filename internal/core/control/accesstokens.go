package control

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxTokenLife only keeps a sum from overflowing.
	maxTokenLife = 100 * 365 * 24 * time.Hour
	// maxKnownTokens allows for a proxy that also masks tokens which have expired, been ended or never been recorded.
	maxKnownTokens = 16 * limits.AccessTokens
)

var errTooManyTokens = reason.TooLarge.Errorf("the service has %d valid OAuth tokens, so no new one is used; "+
	"wait until some expire, or end them at the upstream and run `rootfence service end-secrets`", limits.AccessTokens)

// noteAccessTokens is NoteSecrets for OAuth tokens, which leave the record when they expire.
// See journal/witnesses-of-secrets.md.
func noteAccessTokens(
	state *pb.ControlState, note *pb.NoteSecrets, now time.Time,
) (*apiv1.NoteSecretsResponse, *pb.UpstreamSecrets, error) {
	r := note.Request.AccessTokens
	answer := describeSiblings(state, note.Service, r.Client, now)
	offered := r.Known
	for _, f := range [][]byte{r.Next, r.Client} {
		if len(f) > 0 {
			offered = append(slices.Clip(offered), f)
		}
	}
	if err := checkFingerprints(offered, maxKnownTokens); err != nil {
		return nil, nil, err
	}
	record := cmp.Or(findUpstreamSecrets(state, note.Service), &pb.UpstreamSecrets{Service: note.Service})
	var live []*pb.AccessToken
	for _, t := range record.AccessTokens {
		if t.ExpiresMs <= now.UnixMilli() || bytes.Equal(t.Fingerprint, r.Next) {
			continue
		}
		if live = append(live, t); !hasFingerprint(offered, t.Fingerprint) {
			answer.Missing++
		}
	}
	if len(r.Next) == 0 {
		return answer, nil, nil
	}
	life := min(max(r.LifeMs, 0), maxTokenLife.Milliseconds())
	next := &pb.AccessToken{Fingerprint: r.Next, ExpiresMs: now.UnixMilli() + life}
	live = append(live, next)
	slices.SortStableFunc(live, func(a, b *pb.AccessToken) int { return cmp.Compare(b.ExpiresMs, a.ExpiresMs) })
	changed := proto.CloneOf(record)
	if (&draft{ControlState: state}).clusterVersion() < topology.SeventhVersion {
		// Running proxies of release 0.6.0 keep only the 32 that expire last, and would refuse for lack of the others.
		changed.AccessTokens = live[:min(len(live), maxUpstreamSecrets)]
		return answer, changed, nil
	}
	if len(live) > limits.AccessTokens {
		return nil, nil, errTooManyTokens
	}
	next.Client, changed.AccessTokens = r.Client, live
	return answer, changed, nil
}

// describeSiblings returns what a proxy must know of other services' tokens. Its API may quote those,
// and services do not tell each other their secrets.
func describeSiblings(state *pb.ControlState, service string, client []byte, now time.Time) *apiv1.NoteSecretsResponse {
	answer := &apiv1.NoteSecretsResponse{AloneWithTokens: true}
	for _, other := range state.UpstreamSecrets {
		if other.Service == service {
			continue
		}
		for _, t := range other.AccessTokens {
			answer.AloneWithTokens = false
			// A token from before version 7 names no client.
			if t.ExpiresMs > now.UnixMilli() && (len(t.Client) == 0 || bytes.Equal(t.Client, client)) {
				answer.SiblingTokens = append(answer.SiblingTokens, t.Fingerprint)
			}
		}
	}
	return answer
}
