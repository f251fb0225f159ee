package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

const (
	// streamSilence is how long a stream of certificates may send nothing before its node is given up.
	streamSilence = 4 * limits.StreamHeartbeat
	// revokeSilence is the same for a revoke, whose roots may still be live. It is shorter than an election.
	revokeSilence = limits.StreamHeartbeat * 3 / 2
	// singleFetches is how many certificates are asked for one by one after a stream has failed.
	singleFetches = 64
)

// Certificates passes the final certificate of each revoked epoch to take, once, as they become final. It waits
// for revokes that are pending, and moves to another node when one fails. Take is called on several
// goroutines at once. Its first error ends the call, as does an epoch that is live or unknown.
func (c *Client) Certificates(
	ctx context.Context, epochs []*apiv1.RootEpoch, take func(*apiv1.StreamedCertificate) error,
) error {
	routes, byShard := c.routes.Load(), map[*group]missingCertificates{}
	for _, e := range epochs {
		if e.GetEpoch() == 0 || len(e.Root) > limits.RootName {
			return reason.Invalid.Errorf("%.60q has no epoch, or is too long; name each root with its revoked epoch",
				e.GetRoot())
		}
		shard := routes.shard(ident.SlotOf(e.Root))
		if byShard[shard] == nil {
			byShard[shard] = missingCertificates{}
		}
		byShard[shard][ident.NewRoot(e.Root, e.Epoch)] = len(byShard[shard])
	}
	shards, ctx := errgroup.WithContext(ctx)
	for shard, missing := range byShard {
		shards.Go(func() error {
			for failures := 1; ; failures++ {
				if err := missing.stream(ctx, shard, take); err != nil || len(missing) == 0 {
					return err
				}
				if progress, err := missing.fetchSingly(ctx, c, take); err != nil || len(missing) == 0 {
					return err
				} else if progress {
					failures = 0
				} else if !backoff.Wait(ctx, failures) {
					return reason.Pending.Errorf("the call ended while %d certificates of a shard were not final; "+
						"see GetRevocation for what they wait for", len(missing))
				}
			}
		})
	}
	return shards.Wait()
}

// missingCertificates has each epoch's place in the caller's list, which is the likely order of their revokes.
type missingCertificates map[ident.Root]int

func (m missingCertificates) first(limit int) (epochs []*apiv1.RootEpoch) {
	roots := slices.SortedFunc(maps.Keys(m), func(a, b ident.Root) int { return m[a] - m[b] })
	for _, root := range roots[:min(len(roots), limit)] {
		epochs = append(epochs, &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()})
	}
	return epochs
}

// stream returns only take's error. Why else a stream has ended shows in the single calls that follow it.
func (m missingCertificates) stream(
	ctx context.Context, shard *group, take func(*apiv1.StreamedCertificate) error,
) error {
	request := &apiv1.StreamCertificatesRequest{Roots: m.first(limits.RootsPerRevoke)}
	takeIfMissing := func(next *apiv1.StreamedCertificate) error {
		root := ident.NewRoot(next.Root, next.Epoch)
		if !m.has(root) {
			return nil
		}
		delete(m, root)
		return take(next)
	}
	_, err := receiveAll(ctx, shard, apiv1.AuthorityClient.StreamCertificates, request, streamSilence, takeIfMissing)
	return err
}

// streamMethod is a call of the Authority API that answers with a stream.
type streamMethod[Request, Message any] = func(
	apiv1.AuthorityClient, context.Context, Request, ...grpc.CallOption,
) (grpc.ServerStreamingClient[Message], error)

// receiveAll makes one attempt at a call, at the shard's likely leader, and passes each message to take.
// It returns how the stream ended, or else take's error.
func receiveAll[Request, Message any](
	ctx context.Context, shard *group, open streamMethod[Request, Message], request Request,
	maxSilence time.Duration, take func(*Message) error,
) (ended, takeErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(maxSilence, cancel)
	defer silence.Stop()
	stream, err := open(apiv1.NewAuthorityClient(&unary{group: shard}), ctx, request)
	if err != nil {
		return err, nil
	}
	for ; ; silence.Reset(maxSilence) {
		next, err := stream.Recv()
		silence.Stop()
		if errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return err, nil
		}
		if err := take(next); err != nil {
			return nil, err
		}
	}
}

func (m missingCertificates) has(root ident.Root) bool {
	_, missing := m[root]
	return missing
}

// fetchSingly uses the calls that find a shard's leader and that every release serves.
func (m missingCertificates) fetchSingly(
	ctx context.Context, c *Client, take func(*apiv1.StreamedCertificate) error,
) (progress bool, err error) {
	epochs := m.first(singleFetches)
	final := make([]bool, len(epochs))
	fetches, ctx := errgroup.WithContext(ctx)
	for i, e := range epochs {
		fetches.Go(func() error {
			got, err := c.GetCertificate(ctx, e)
			if final[i] = got.GetFinal(); !final[i] {
				return err
			}
			return take(&apiv1.StreamedCertificate{
				Root: e.Root, Epoch: e.Epoch, Revision: got.Revision, Envelope: []byte(got.Envelope),
			})
		})
	}
	err = fetches.Wait()
	for i, e := range epochs {
		root := ident.NewRoot(e.Root, e.Epoch)
		if m[root] += limits.RootsPerRevoke; final[i] { // One that is pending goes to the end.
			delete(m, root)
		}
	}
	return slices.Contains(final, true), err
}
