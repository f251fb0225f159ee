package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// revokesPerSecond is the storm's 5,000 a minute.
const revokesPerSecond = 83

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

type root struct {
	key                  ident.Root
	doomed, acknowledged atomic.Bool
	// confirmed is what the workers were told, and account what the revoke returned, by carrier.
	confirmed, account []uint32
}

func post(ctx context.Context, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", url, body)
	}
	return body, err
}

// call asks the group's members in turn, until one has an answer.
func (x *experiment) call(ctx context.Context, group *topology.Group, request proto.Message) (proto.Message, error) {
	for next := 0; ; next++ {
		node := x.groups.Node(group.Members[next%len(group.Members)])
		body, err := post(ctx, fmt.Sprintf("%s/call/%d", node.Url, group.ID), encodeMessage(request))
		if err == nil {
			return readMessage(bytes.NewReader(body))
		}
		if ctx.Err() != nil {
			return nil, err
		}
		time.Sleep(min(time.Duration(next+1)*tick, firstPause))
	}
}

// enrol gives roots their manifests, from which the product's shards know whom to fence.
func (x *experiment) enrol(ctx context.Context, victims []*root) error {
	if x.design == central {
		return nil
	}
	services := slices.Sorted(slices.Values(x.services))
	children := make([]*apiv1.CarrierSpec, x.traffic.CarriersPerRoot)
	for i := range children {
		children[i] = &apiv1.CarrierSpec{Name: fmt.Sprint("carrier-", i), Kind: "task", Services: services}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, r := range victims {
		group.Go(func() error {
			shard := x.groups.Shard(r.key.Slot())
			if _, err := x.call(ctx, shard, &pb.Authorize{Root: r.key.Name(), Services: services}); err != nil {
				return err
			}
			reply, err := x.call(ctx, shard, &pb.Spawns{
				Spawns: []*pb.Spawn{{Parent: ident.Carrier{Birth: r.key}.Key(), Children: children}},
			})
			if err == nil && len(reply.(*pb.SpawnReplies).Replies[0].Carriers) != len(children) {
				err = fmt.Errorf("spawning under %s: %v", r.key, reply)
			}
			return err
		})
	}
	return group.Wait()
}

// revokeAll revokes on a schedule, and counts each wait from its due time.
func (x *experiment) revokeAll(
	ctx context.Context, victims []*root, start time.Time,
) (acks, accounts measure.Histogram, err error) {
	acks, accounts = measure.Histogram{}, measure.Histogram{}
	var mu sync.Mutex
	var group errgroup.Group
	for i, r := range victims {
		due := start.Add(time.Duration(i) * time.Second / revokesPerSecond)
		time.Sleep(time.Until(due))
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			acknowledged, err := x.revoke(ctx, r)
			accounted := time.Since(due)
			mu.Lock()
			defer mu.Unlock()
			acks.Add(acknowledged.Sub(due))
			accounts.Add(accounted)
			return err
		})
	}
	return acks, accounts, errors.Join(group.Wait(), ctx.Err())
}

// revoke returns with the root's signed tallies in hand, and added up.
func (x *experiment) revoke(ctx context.Context, r *root) (acknowledged time.Time, err error) {
	r.doomed.Store(true)
	shard := x.groups.Shard(r.key.Slot())
	var evidence *pb.Evidence
	for final := false; !final; {
		reply, err := x.call(ctx, shard, &pb.Cut{
			Roots: [][]byte{[]byte(r.key)}, WaitMs: uint32(callTimeout.Milliseconds()),
		})
		if err != nil {
			return acknowledged, err
		}
		switch reply := reply.(type) {
		case *pb.Delivered:
			// A partition leaves out a leaf that would wait for the disk, and must be asked again.
			final, evidence = len(reply.Leaves) > 0, &pb.Evidence{Leaves: reply.Leaves}
		case *pb.Revocations:
			final = reply.Revocations[0].Acknowledged
		}
	}
	acknowledged = time.Now()
	r.acknowledged.Store(true)
	// An acknowledgement may come before the evidence is final.
	for final := x.design != sinkSide; !final; {
		reply, err := x.call(ctx, shard, &pb.Inspect{
			Root: &apiv1.RootEpoch{Root: r.key.Name(), Epoch: r.key.Epoch()}, Evidence: true,
		})
		if err != nil {
			return acknowledged, err
		}
		evidence = reply.(*pb.RootDetail).GetEvidence()
		final = evidence.GetFinal()
	}
	leaves, err := authority.SignedLeaves(evidence)
	if err != nil {
		return acknowledged, err
	}
	r.account = make([]uint32, len(r.confirmed))
	for _, signed := range leaves {
		var leaf leafv1.Leaf
		if err := proto.Unmarshal(signed.Body, &leaf); err != nil {
			return acknowledged, err
		}
		tallies, err := certificate.AppendTallies(nil, r.key, leaf.Counts)
		if err != nil {
			return acknowledged, err
		}
		for _, tally := range tallies {
			r.account[tally.Carrier.Ordinal-1] += uint32(tally.Committed)
		}
	}
	return acknowledged, nil
}

// audit holds every account so far, and the ledgers' size, against what the workers were told.
func (x *experiment) audit(ctx context.Context) error {
	for i := range x.roots {
		if r := &x.roots[i]; r.doomed.Load() && !slices.Equal(r.account, r.confirmed) {
			return fmt.Errorf("%w: the account of %s differs from what was confirmed", errWrong, r.key)
		}
	}
	var rows uint64
	for _, group := range x.groups.Groups {
		reply, err := x.call(ctx, group, &pb.GetGauges{})
		if err != nil {
			return err
		}
		rows += reply.(*pb.Gauges).LedgerRows
	}
	if rows != uint64(x.accepted) {
		return fmt.Errorf("%w: the ledgers have %d rows, and %d effects were confirmed", errWrong, rows, x.accepted)
	}
	return nil
}
