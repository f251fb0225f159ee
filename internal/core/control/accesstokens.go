package control

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// maxTokenLife only keeps a sum from overflowing.
const maxTokenLife = 100 * 365 * 24 * time.Hour

// noteAccessTokens is NoteSecrets for OAuth tokens, which leave the record when they expire.
// See journal/witnesses-of-secrets.md.
func noteAccessTokens(
	state *pb.ControlState, note *pb.NoteSecrets, now time.Time,
) (*apiv1.NoteSecretsResponse, *pb.UpstreamSecrets, error) {
	r, answer := note.Request.AccessTokens, &apiv1.NoteSecretsResponse{}
	offered := r.Known
	if len(r.Next) > 0 {
		offered = append(slices.Clip(offered), r.Next)
	}
	if err := checkFingerprints(offered); err != nil {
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
	live = append(live, &pb.AccessToken{Fingerprint: r.Next, ExpiresMs: now.UnixMilli() + life})
	// A proxy keeps more tokens than this, and also drops those that expire first.
	slices.SortStableFunc(live, func(a, b *pb.AccessToken) int { return cmp.Compare(b.ExpiresMs, a.ExpiresMs) })
	changed := proto.CloneOf(record)
	changed.AccessTokens = live[:min(len(live), maxUpstreamSecrets)]
	return answer, changed, nil
}
