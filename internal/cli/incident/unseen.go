package incident

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// unseen is a revoke of a root's newest epoch. The cluster ties the request id to the epoch that it takes.
type unseen struct {
	Root      string `json:"root"`
	RequestID string `json:"requestId"`
}

// NewUnseenPlan is for the newest epoch of one root, while the cluster describes nothing. Confirm the plan, and then
// revoke with the request id, and call Refused if that surely did nothing.
// The plan is nil if the request may mean epochs that an earlier run has confirmed.
func NewUnseenPlan(c *client.Client, request Request, root string) (_ *Plan, requestID string) {
	cluster := c.Map().ClusterId
	request.Reason, request.List = revocation.Reason(request.Reason), &List{meant: []string{Ref{Root: root}.key()}}
	p := &Plan{request: request, path: filepath.Join(request.Dir, recordPrefix+request.digest(cluster)+recordSuffix)}
	records, damaged, err := readRecords(request.Dir, cluster)
	if err != nil || !request.Afresh && slices.Contains(damaged, p.path) {
		return nil, ""
	}
	earlier, found := records[p.path]
	if found && request.goesOnWith(earlier) {
		if p.record = earlier; earlier.Unseen == nil || !request.resumes(earlier) {
			return nil, ""
		}
		return p, earlier.Unseen.RequestID
	}
	for _, r := range records {
		shares := slices.ContainsFunc(r.Epochs, func(ref Ref) bool { return ref.Root == root })
		if shares && !request.Afresh && !r.Finished && r.Reason == request.Reason {
			return nil, ""
		}
	}
	s, err := newSearch(c, CallTimeout)
	if err != nil {
		return nil, ""
	}
	for requestID == "" || s.shardOf(requestID) != s.shardOf(root) {
		requestID = rand.Text()
	}
	p.record = record{
		Version: recordVersion, Cluster: cluster, Reason: request.Reason, ConfirmedAt: time.Now().UTC(),
		Replaced: earlier.everyEpoch(), Unseen: &unseen{root, requestID},
	}
	if p.provisional = request.Dir != ""; found {
		p.displaced = &earlier
	}
	return p, requestID
}

// SendToSilent sends the revoke of each root that was given as an argument with its epoch, and whose shard has not
// described it. A shard that waits for the archive describes nothing, but takes such a revoke.
// It goes on in the background until the shard answers. No answer counts, since Extend reads the states.
// End stops it, but not before it has had firstPatience.
func (p *Plan) SendToSilent(ctx context.Context, c *client.Client) (end func()) {
	refs := p.request.List.silentArguments()
	ctx, cancel := context.WithCancel(ctx)
	earliest, done := time.Now().Add(firstPatience), make(chan struct{})
	go func() {
		defer close(done)
		for round := 1; ; round++ {
			answers := SendEach(ctx, c, refs, p.request.Reason)
			refs = slices.DeleteFunc(refs, func(ref Ref) bool { return !IsPassing(answers[ref]) })
			if len(refs) == 0 || !backoff.Wait(ctx, round) {
				return
			}
		}
	}()
	return func() {
		defer cancel()
		defer time.AfterFunc(time.Until(earliest), cancel).Stop()
		<-done
	}
}

// SendEach revokes each exact epoch in a call of its own, so that neither a misspelt root nor a shard that is down
// keeps the others from being cut. It returns the error of each call that it made, which may be nil.
func SendEach(ctx context.Context, c *client.Client, refs []Ref, why string) map[Ref]error {
	s, err := newSearch(c, CallTimeout)
	if err != nil {
		return nil
	}
	byShard := map[string][]Ref{}
	for _, ref := range refs {
		shard := s.shardOf(ref.Root)
		byShard[shard] = append(byShard[shard], ref)
	}
	var senders sync.WaitGroup
	var mu sync.Mutex
	answers := map[Ref]error{}
	for _, refs := range byShard {
		senders.Go(func() {
			_ = each(ctx, len(refs), func(ctx context.Context, i int) error {
				root := Epochs{{Root: refs[i].Root, Epoch: refs[i].Epoch}}
				_, err := Patiently(ctx, c.Revoke, revokeRequest(root, why, 0))
				mu.Lock()
				defer mu.Unlock()
				answers[refs[i]] = err
				return nil
			})
		})
	}
	senders.Wait()
	return answers
}

// silentArguments returns the ids that were given one by one with an epoch, and that Resolve could not ask about.
// The list may be nil.
func (l *List) silentArguments() (refs []Ref) {
	if l == nil || l.source != "" {
		return nil
	}
	for _, e := range l.entries {
		ref := Ref{e.text, e.epoch}
		if e.exact && e.epoch > 0 && len(e.secrets()) == 0 && slices.Contains(l.unasked, ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}

// seen returns the record with the epoch that its unseen revoke took. If that took none, it is the newest.
func (r record) seen(ctx context.Context, c *client.Client) (record, error) {
	if r.Unseen == nil {
		return r, nil
	}
	newest := []*apiv1.RootEpoch{{Root: r.Unseen.Root}}
	preview, err := Patiently(ctx, c.Revoke,
		&apiv1.RevokeRequest{Roots: newest, RequestId: r.Unseen.RequestID, DryRun: true})
	if errors.Is(err, reason.KeyReused) {
		// Only the key that sent the id may use it, but a root with one epoch leaves no doubt.
		now, nowErr := Patiently(ctx, c.Revoke, &apiv1.RevokeRequest{Roots: newest, DryRun: true})
		if nowErr == nil && now.Revocations[0].Epoch == 1 {
			preview, err = now, nil
		}
	}
	if err != nil {
		return r, fmt.Errorf("an earlier run sent this revoke while the cluster waited for the archive, "+
			"and it is not known which epoch that took (%w); give --epoch, or add --afresh for the newest", err)
	}
	for _, state := range preview.Revocations {
		r.Epochs = append(r.Epochs, Ref{state.Root, state.Epoch})
	}
	r.Unseen = nil
	return r, nil
}
