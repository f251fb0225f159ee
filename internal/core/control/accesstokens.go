package control

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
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
	answer := describeSiblings(state, note.Service, now)
	offered := r.Known
	if len(r.Next) > 0 {
		offered = append(slices.Clip(offered), r.Next)
	}
	if err := cmp.Or(checkFingerprints(offered, maxKnownTokens), checkTrace(r.Trace)); err != nil {
		return nil, nil, err
	}
	record := cmp.Or(findUpstreamSecrets(state, note.Service), &pb.UpstreamSecrets{Service: note.Service})
	var live []*pb.AccessToken
	for _, t := range record.AccessTokens {
		if t.ExpiresMs <= now.UnixMilli() || bytes.Equal(t.Fingerprint, r.Next) {
			continue
		}
		live = append(live, t)
		if isKnown := hasFingerprint(offered, t.Fingerprint); isKnown && t.Released {
			answer.ReleasedTokens = append(answer.ReleasedTokens, t.Fingerprint)
		} else if !isKnown && !t.Released {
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
	if countUnreleased(live) > limits.AccessTokens {
		return nil, nil, errTooManyTokens
	}
	next.Trace, changed.AccessTokens, answer.ClusterVersion = r.Trace, live, servedVersion(state)
	return answer, changed, nil
}

func countUnreleased(tokens []*pb.AccessToken) (count int) {
	for _, t := range tokens {
		if !t.Released {
			count++
		}
	}
	return count
}

// released returns what stays of a record's tokens after EndSecrets. To bound the record, it drops some of those that
// an earlier EndSecrets has released, beginning with the first to expire.
func released(tokens []*pb.AccessToken) (kept []*pb.AccessToken) {
	roomForEarlier := limits.AccessTokens
	for _, t := range tokens {
		if t.Released {
			if roomForEarlier--; roomForEarlier < 0 {
				continue
			}
		}
		t = proto.CloneOf(t)
		t.Released, kept = true, append(kept, t)
	}
	return kept
}

// siblingsHaveTokens counts expired tokens too, since the next one may come at any moment.
func siblingsHaveTokens(state *pb.ControlState, service string) bool {
	return slices.ContainsFunc(state.UpstreamSecrets, func(other *pb.UpstreamSecrets) bool {
		return other.Service != service && len(other.AccessTokens) > 0
	})
}

// describeSiblings returns what a proxy must know of other services' tokens. Its API may quote those,
// and services do not tell each other their secrets.
func describeSiblings(state *pb.ControlState, service string, now time.Time) *apiv1.NoteSecretsResponse {
	d := &draft{ControlState: state}
	answer := &apiv1.NoteSecretsResponse{AloneWithTokens: true, SiblingsAreTraced: true}
	for _, other := range state.UpstreamSecrets {
		if other.Service == service {
			continue
		}
		// A call can outlast its service's tokens, and a token can outlast its service.
		if d.service(other.Service) != nil {
			answer.AloneWithTokens = false
		}
		for _, t := range other.AccessTokens {
			switch {
			case t.ExpiresMs <= now.UnixMilli():
			case t.Trace == nil:
				answer.SiblingsAreTraced = false
			default:
				sibling := &apiv1.SiblingToken{Fingerprint: t.Fingerprint, Trace: t.Trace}
				answer.SiblingTokens = append(answer.SiblingTokens, sibling)
			}
		}
	}
	return answer
}

func checkTrace(trace *apiv1.TokenTrace) error {
	return cmp.Or(limits.Count("bytes of a token", int(trace.GetLength()), limits.AccessTokenSize),
		limits.Count("marks of a token", len(trace.GetMarks()), math.MaxUint8))
}
