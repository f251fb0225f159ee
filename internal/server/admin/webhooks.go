package admin

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// SetWebhook implements apiv1.ClusterServer.
func (s *Server) SetWebhook(ctx context.Context, request *apiv1.SetWebhookRequest) (*apiv1.WebhookChange, error) {
	state, err := s.operate(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_SetWebhook{SetWebhook: request}})
	if err != nil {
		return nil, err
	}
	giveUp := time.Now().Add(callTimeout)
	for failures := 1; ; failures++ {
		var late []string
		for shard, gauges := range s.shardGauges(ctx) {
			if gauges.GetWebhooksRevision() < state.WebhooksRevision {
				late = append(late, shard)
			}
		}
		if len(late) == 0 {
			return &apiv1.WebhookChange{}, nil
		}
		if time.Now().After(giveUp) || !backoff.Wait(ctx, failures) {
			slices.Sort(late)
			return nil, reason.OutcomeUnknown.Errorf("the webhook is set, but %s may not queue events for it yet; "+
				"send the same request again", strings.Join(late, ", "))
		}
	}
}

// RemoveWebhook implements apiv1.ClusterServer.
func (s *Server) RemoveWebhook(ctx context.Context, request *apiv1.RemoveWebhookRequest) (*apiv1.WebhookChange, error) {
	_, err := s.operate(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_RemoveWebhook{RemoveWebhook: request}})
	if err != nil {
		return nil, err
	}
	return &apiv1.WebhookChange{}, nil
}

// operate makes a change that needs an operator's key, and no check against the nodes.
func (s *Server) operate(ctx context.Context, change *pb.ChangeControl) (*pb.ControlState, error) {
	if err := s.rehearse(ctx, change); err != nil {
		return nil, err
	}
	state, _, err := s.commit(ctx, change)
	return state, err
}

// rehearse checks a change on this node, since nodes of an older version could not read the request.
func (s *Server) rehearse(ctx context.Context, change *pb.ChangeControl) error {
	if err := s.require(ctx, access.Operator); err != nil {
		return err
	}
	s.config.Cache.Sign(change, rpc.Key(ctx))
	_, _, err := control.Decide(s.config.Cache.State(), change, time.Time{})
	return err
}

// ListWebhooks implements apiv1.ClusterServer. It needs an operator, since a URL may be a secret.
func (s *Server) ListWebhooks(ctx context.Context, _ *apiv1.ListWebhooksRequest) (*apiv1.ListWebhooksResponse, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	reply := proto.CloneOf(&apiv1.ListWebhooksResponse{Webhooks: s.config.Cache.State().Webhooks})
	for shard, gauges := range s.shardGauges(ctx) {
		if gauges == nil {
			reply.Unreachable = append(reply.Unreachable, shard)
		}
		for _, hook := range reply.Webhooks {
			hook.Undelivered += gauges.GetUndelivered()[hook.Id]
		}
	}
	slices.Sort(reply.Unreachable)
	return reply, nil
}

// shardGauges has every shard, by name, and nil for one that does not answer.
func (s *Server) shardGauges(ctx context.Context) map[string]*pb.Gauges {
	all := map[string]*pb.Gauges{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, shard := range s.config.Cache.Map().Shards {
		asking.Go(func() {
			gauges, _ := control.Ask(ctx, s.config.Host, shard.ID, &pb.GetGauges{}, urgent(statusTimeout))
			mu.Lock()
			defer mu.Unlock()
			all[shard.Name] = gauges
		})
	}
	asking.Wait()
	return all
}
