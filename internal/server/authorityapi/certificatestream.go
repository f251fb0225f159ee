package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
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
	if err := cmp.Or(a.mayRead(s.Context(), r.Roots...), checkEpochs(r.Roots)); err != nil {
		return err
	}
	if !allHaveEpochs(r.Roots) {
		return errNoEpoch
	}
	m := a.config.Caller.Map()
	ctx, cancel := context.WithCancel(s.Context())
	defer context.AfterFunc(a.config.Life, cancel)()
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer cancel()

	stream := &certificateStream{Server: a, out: s}
	end := func(err error) error {
		if err != nil {
			stream.failure.Do(func() { stream.err = err })
			cancel()
			return stream.err
		}
		return nil
	}
	heartbeats.Go(func() {
		pause.Every(ctx, limits.StreamHeartbeat, func() { _ = end(stream.send(&apiv1.StreamedCertificate{})) })
	})
	roots := distinct(rootsOf(r.Roots))
	return eachChunk(m, roots, ident.Root.Slot, len(roots), func(c chunk[ident.Root]) error {
		return end(stream.follow(ctx, c.shard, c.items))
	})
}

type certificateStream struct {
	*Server
	sending sync.Mutex
	out     apiv1.Authority_StreamCertificatesServer
	// err is the first failure, which causes the others.
	failure sync.Once
	err     error
}

var (
	errNoEpoch = reason.Invalid.Errorf(
		"roots is empty, or one has no epoch; name each root with the epoch that was revoked")
	errStreamEnded = reason.Unavailable.Errorf("the stream ended early; ask again for the missing certificates")
)

// send checks the key each time, so that revoking it reaches open streams.
func (s *certificateStream) send(c *apiv1.StreamedCertificate) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	if err := s.checkKey(s.out.Context()); err != nil {
		return err
	}
	if s.out.Send(c) != nil {
		return errStreamEnded
	}
	return nil
}

// follow sends the certificates of one shard's roots. It asks for more only as the caller reads.
func (s *certificateStream) follow(ctx context.Context, shard *topology.Group, roots []ident.Root) error {
	renders, ctx := errgroup.WithContext(ctx)
	renders.SetLimit(rendersPerStream)
	for len(roots) > 0 {
		asked, wait := roots[:min(len(roots), rootsPerChunk)], waitSlice
		if len(asked) < len(roots) {
			wait = shortWait
		}
		request := &pb.AwaitFinal{Roots: keysOf(asked), WaitMs: uint32(wait.Milliseconds())}
		reply, err := relay.Ask(ctx, s.config.Caller, request, &relay.Call{To: shard, Background: true, Holds: wait})
		if err != nil {
			return cmp.Or(renders.Wait(), err)
		}
		final := rootsOf(detailRoots(reply.Details))
		left := slices.DeleteFunc(slices.Clone(asked), func(r ident.Root) bool { return slices.Contains(final, r) })
		// Roots become final in about the order of their cuts, so the rest come next, unless none was.
		if roots = roots[len(final):]; len(final) > 0 {
			copy(roots, left)
		} else {
			roots = append(roots[len(left):], left...)
		}
		for _, detail := range reply.Details {
			renders.Go(func() error { return s.renderAndSend(ctx, detail) })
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

func (s *certificateStream) renderAndSend(ctx context.Context, detail *pb.RootDetail) error {
	c, err := s.newestCertificate(ctx, detail)
	if err != nil {
		return err
	}
	return s.send(&apiv1.StreamedCertificate{
		Root: detail.Root.Root, Epoch: detail.Root.Epoch, Revision: c.Revision, Envelope: codec.BytesOf(c.Envelope),
	})
}
