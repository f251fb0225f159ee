package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/stack"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// rendersPerStream is how many certificates one stream holds while they are made and sent.
	rendersPerStream = 4
	// shortWait is for a request that leaves out some of a stream's roots, which may be final sooner.
	shortWait = 5 * time.Millisecond
)

// StreamCertificates implements apiv1.AuthorityServer.
func (a *Server) StreamCertificates(
	r *apiv1.StreamCertificatesRequest, s apiv1.Authority_StreamCertificatesServer,
) error {
	ctx := a.withStanding(s.Context())
	if err := cmp.Or(a.mayRead(ctx, r.Roots...), checkEpochs(r.Roots)); err != nil {
		return err
	}
	if !allHaveEpochs(r.Roots) {
		return errNoEpoch
	}
	stream := a.openStream(ctx, func(e *apiv1.RevokeEvent) error {
		return s.Send(cmp.Or(e.Certificate, &apiv1.StreamedCertificate{}))
	})
	defer stream.close()
	roots := distinct(rootsOf(r.Roots))
	stream.roots.Store(int64(len(roots)))
	return eachChunk(a.config.Caller.Map(), roots, ident.Root.Slot, len(roots), func(c chunk[ident.Root]) error {
		return stream.end(stream.follow(c.shard, &rootQueue{roots: c.items}))
	})
}

// certificateStream sends certificates and heartbeats to one caller.
type certificateStream struct {
	*Server
	// ctx has the caller's key. It ends with the call, the node or the stream.
	ctx    context.Context
	cancel func()
	// close returns once no heartbeat can be sent any more.
	close func()
	// until, if set, is when the stream stops waiting for certificates that are not final.
	until time.Time
	// roots counts those whose certificates it has come to owe.
	roots atomic.Int64

	sending sync.Mutex
	write   func(*apiv1.RevokeEvent) error
	// first is the first failure, which may cause others.
	first atomic.Pointer[error]
}

var (
	errNoEpoch = reason.Invalid.Errorf(
		"roots is empty, or one has no epoch; name each root with the epoch that was revoked")
	errStreamEnded = reason.Unavailable.Errorf("the stream ended early; ask again for the missing certificates")
	errNotYetFinal = reason.Pending.Errorf("their evidence is still being gathered; ask for them again")
)

func (a *Server) openStream(ctx context.Context, write func(*apiv1.RevokeEvent) error) *certificateStream {
	s := &certificateStream{Server: a, write: write}
	s.ctx, s.cancel = context.WithCancel(ctx)
	detach := context.AfterFunc(a.config.Life, s.cancel)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		pause.Every(s.ctx, limits.StreamHeartbeat, func() { _ = s.end(s.send(&apiv1.RevokeEvent{})) })
	})
	s.close = func() {
		detach()
		s.cancel()
		heartbeats.Wait()
	}
	return s
}

// fail notes that something will not be sent, unless err is nil.
func (s *certificateStream) fail(err error) {
	if err != nil {
		s.first.CompareAndSwap(nil, &err)
	}
}

func (s *certificateStream) failure() error { return *cmp.Or(s.first.Load(), new(error)) }

// end stops the whole stream and returns its first failure, unless err is nil.
func (s *certificateStream) end(err error) error {
	if err == nil {
		return nil
	}
	s.fail(err)
	s.cancel()
	return s.failure()
}

// send checks the key each time, so that revoking it reaches open streams.
func (s *certificateStream) send(e *apiv1.RevokeEvent) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	if err := s.checkKey(s.ctx); err != nil {
		return err
	}
	if s.write(e) != nil {
		return errStreamEnded
	}
	return nil
}

// follow sends the certificates of one shard's roots. It asks for more only as the caller reads.
func (s *certificateStream) follow(shard *topology.Group, queue *rootQueue) error {
	stack.Grow()
	renders, ctx := errgroup.WithContext(s.ctx)
	renders.SetLimit(rendersPerStream)
	for asked, more := queue.take(nil); len(asked) > 0; asked, more = queue.take(asked) {
		wait := waitSlice
		if more {
			wait = shortWait
		}
		request := &pb.AwaitFinal{Roots: keysOf(asked), WaitMs: uint32(wait.Milliseconds())}
		call := &relay.Call{To: shard, Background: len(asked) > rendersPerStream, Holds: wait}
		reply, err := relay.Ask(ctx, s.config.Caller, request, call)
		if err == nil && len(reply.Details) == 0 && !s.until.IsZero() && time.Now().After(s.until) {
			err = errNotYetFinal
		}
		if err != nil {
			return cmp.Or(renders.Wait(), err)
		}
		final := rootsOf(detailRoots(reply.Details))
		asked = slices.DeleteFunc(asked, func(r ident.Root) bool { return slices.Contains(final, r) })
		// Roots become final in about the order of their cuts, so the rest come next, unless none was.
		if len(final) == 0 {
			queue.add(asked)
			asked = nil
		}
		for i, detail := range reply.Details {
			renders.Go(func() error { return s.renderAndSend(ctx, detail, timingAt(reply, i)) })
		}
	}
	return renders.Wait()
}

func detailRoots(details []*pb.RootDetail) (roots []*apiv1.Root) {
	for _, d := range details {
		roots = append(roots, d.Root)
	}
	return roots
}

// timingAt returns nil for a revoke that was not timed.
func timingAt(reply *pb.RootDetails, i int) *apiv1.RevokeTiming {
	if i >= len(reply.Timings) || len(reply.Timings[i].GetSteps()) == 0 {
		return nil
	}
	return reply.Timings[i]
}

func (s *certificateStream) renderAndSend(ctx context.Context, detail *pb.RootDetail, took *apiv1.RevokeTiming) error {
	stack.Grow()
	watch := timing.Start(1)
	c, err := s.newestCertificate(ctx, s.poolFor(int(s.roots.Load())), detail)
	if err != nil {
		return err
	}
	if signing := timing.Micros(watch.Lap(&timing.OfRevokes[timing.Signing])); took != nil {
		took.Steps = append(took.Steps,
			&apiv1.RevokeStep{Step: timing.Signing.String(), Micros: signing, Group: detail.Shard})
	}
	return s.send(&apiv1.RevokeEvent{Certificate: &apiv1.StreamedCertificate{
		Root: detail.Root.Root, Epoch: detail.Root.Epoch, Revision: c.Revision, Envelope: codec.BytesOf(c.Envelope),
		Timing: took,
	}})
}
