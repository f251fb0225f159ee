package authorityapi

import (
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// RevokeAndCertify implements apiv1.AuthorityServer.
func (a *Server) RevokeAndCertify(r *apiv1.RevokeRequest, out apiv1.Authority_RevokeAndCertifyServer) error {
	if r.DryRun {
		return reason.Invalid.Errorf("a dry run has no certificates; send it to Revoke")
	}
	ctx := a.withStanding(out.Context())
	s := &revokeStream{certificateStream: a.openStream(ctx, out.Send), queues: map[topology.GroupID]*rootQueue{}}
	defer s.close()
	s.until = time.Now().Add(waitOf(ctx, r.WaitMs))

	response, err := a.revoke(ctx, r, s.report)
	allEnded := err == nil || reason.Of(err) == reason.Forced
	if !allEnded {
		s.cancel() // The caller must ask again for the other epochs, and should not first wait for certificates.
	}
	s.followers.Wait()
	unfinished := s.failure()
	if unfinished == nil || !allEnded {
		return err
	}
	if err := a.checkKeyAfter(ctx); err != nil {
		return err
	}
	pending := reason.Pending.Errorf("every epoch's revoke has ended, but some certificates have not been sent: %s",
		reason.ToProto(unfinished).Message)
	pending.Revocations = slices.Concat(shorten(response.GetRevocations()), reason.ToProto(err).GetRevocations())
	return pending
}

// revokeStream sends each epoch's final state, and then its certificate.
type revokeStream struct {
	*certificateStream
	followers sync.WaitGroup

	mu     sync.Mutex
	queues map[topology.GroupID]*rootQueue
}

// report takes states of one shard that have just become final.
func (s *revokeStream) report(shard *topology.Group, states []*apiv1.Revocation) {
	s.completeIfIdle(s.ctx, states)
	if s.end(s.send(&apiv1.RevokeEvent{Revocations: states})) != nil {
		return
	}
	s.roots.Add(int64(len(states)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queues[shard.ID] == nil {
		s.queues[shard.ID] = &rootQueue{}
	}
	if queue := s.queues[shard.ID]; queue.add(rootsOf(states)) {
		s.followers.Go(func() { s.fail(s.follow(shard, queue)) })
	}
}

// rootQueue has the roots of one shard whose certificates a stream still owes. One goroutine at a time follows it.
type rootQueue struct {
	mu       sync.Mutex
	roots    []ident.Root
	followed bool
}

// add reports whether the caller must have the queue followed, until take returns nothing.
func (q *rootQueue) add(roots []ident.Root) (mustFollow bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.roots, mustFollow, q.followed = append(q.roots, roots...), !q.followed, true
	return mustFollow
}

// take fills up a request that has the given roots, and reports whether that has left out others.
func (q *rootQueue) take(roots []ident.Root) (_ []ident.Root, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := min(len(q.roots), rootsPerChunk-len(roots))
	roots, q.roots = append(roots, q.roots[:n]...), q.roots[n:]
	q.followed = len(roots) > 0
	return roots, len(q.roots) > 0
}
