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
	r, answer := note.Request.AccessTokens, &apiv1.NoteSecretsResponse{}
	offered := r.Known
	if len(r.Next) > 0 {
		offered = append(slices.Clip(offered), r.Next)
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
	if err := checkOwnClient(state, note.Service, r.Client, now); err != nil {
		return nil, nil, err
	}
	next.Client, changed.AccessTokens = r.Client, live
	return answer, changed, nil
}

// checkOwnClient refuses an OAuth client of which another service has a valid token. Their API could quote that token
// to this service's agents, and services do not tell each other their secrets.
func checkOwnClient(state *pb.ControlState, service string, client []byte, now time.Time) error {
	if len(client) == 0 {
		return nil
	}
	isValid := func(t *pb.AccessToken) bool { return bytes.Equal(t.Client, client) && t.ExpiresMs > now.UnixMilli() }
	for _, other := range state.UpstreamSecrets {
		if other.Service != service && slices.ContainsFunc(other.AccessTokens, isValid) {
			// A guard would take INVALID for the answer of a node that records nothing.
			return reason.Forbidden.Errorf("the service %s uses the same OAuth client at the same API, and neither "+
				"could mask the other's tokens; give %s a client of its own", other.Service, service)
		}
	}
	return checkFingerprints([][]byte{client}, 1)
}
