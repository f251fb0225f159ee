package admin

import (
	"context"
	"encoding/base64"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	cursorFormat = 1
	// maxAuditPage bounds the events that one call takes from the groups' pages.
	maxAuditPage = 4_096
)

// ListAuditEvents implements apiv1.ClusterServer.
func (s *Server) ListAuditEvents(
	ctx context.Context,
	request *apiv1.ListAuditEventsRequest,
) (*apiv1.ListAuditEventsResponse, error) {
	if err := s.require(ctx, access.Auditor); err != nil {
		return nil, err
	}
	if !s.config.Authority {
		// No group gives its log to another service's node. With this reason, a client goes on to the next node.
		return nil, reason.Unavailable.Errorf("only the authority's nodes can read the audit log; ask one of those")
	}
	cursor, err := parseCursor(request.PageToken)
	if err != nil {
		return nil, err
	}
	m := s.config.Cache.Map()
	groups := m.Groups
	pages := make([]*pb.AuditPage, len(groups))
	var asking sync.WaitGroup
	for i, g := range groups {
		// A group that missed a page stays out, or its events would come out of order.
		if id := uint32(g.ID); !slices.Contains(cursor.Unreachable, id) {
			list := &pb.ListAudit{
				After: cursor.Read[id], SinceMs: request.SinceMs, Actor: request.Actor, Action: request.Action,
			}
			asking.Go(func() {
				options := replica.CallOptions{Timeout: callTimeout}
				pages[i], _ = control.Ask(ctx, s.config.Host, g.ID, list, options)
			})
		}
	}
	asking.Wait()

	reply := &apiv1.ListAuditEventsResponse{}
	cursor.Unreachable = nil
	for i, g := range groups {
		if pages[i] == nil {
			cursor.Unreachable = append(cursor.Unreachable, uint32(g.ID))
			reply.Unreachable = append(reply.Unreachable, g.Name)
		} else {
			cursor.Read[uint32(g.ID)] = pages[i].After
		}
	}
	events, more := merge(groups, pages, cursor.Read)
	reply.Events = slices.DeleteFunc(events, func(e *apiv1.AuditEvent) bool {
		other := request.Actor != "" && e.Actor != request.Actor || request.Action != "" && e.Action != request.Action
		return e.TimeMs < request.SinceMs || other && e.Action != audit.Lost
	})
	for i, event := range reply.Events {
		// An earlier release stored some secrets whole. A group may share its events, so they must not be changed.
		if detail := revocation.Reason(event.Detail); detail != event.Detail {
			reply.Events[i] = proto.CloneOf(event)
			reply.Events[i].Detail = detail
		}
	}
	if more {
		data, err := proto.Marshal(cursor)
		if err != nil {
			return nil, err
		}
		reply.NextPageToken = base64.RawURLEncoding.EncodeToString(data)
	}
	return reply, nil
}

// merge takes the groups' events oldest first, and counts them in read. It stops where
// a group's page ends before its log does, since that group's next event may be the oldest.
func merge(
	groups []*topology.Group,
	pages []*pb.AuditPage,
	read map[uint32]uint64,
) (events []*apiv1.AuditEvent, more bool) {
	rest := make([][]*apiv1.AuditEvent, len(pages))
	for i, page := range pages {
		rest[i] = page.GetEvents()
	}
	for len(events) < maxAuditPage {
		oldest := -1
		for i := range rest {
			switch {
			case len(rest[i]) == 0 && pages[i].GetMore():
				return events, true
			case len(rest[i]) > 0 && (oldest < 0 || rest[i][0].TimeMs < rest[oldest][0].TimeMs):
				oldest = i
			}
		}
		if oldest < 0 {
			return events, false
		}
		id := uint32(groups[oldest].ID)
		if numbers := pages[oldest].Numbers; len(numbers) > 0 {
			read[id] = numbers[len(numbers)-len(rest[oldest])]
		} else {
			read[id]++
		}
		events, rest[oldest] = append(events, rest[oldest][0]), rest[oldest][1:]
	}
	return events, true
}

func parseCursor(token string) (*pb.AuditCursor, error) {
	cursor := &pb.AuditCursor{Format: cursorFormat}
	if token != "" {
		data, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil || proto.Unmarshal(data, cursor) != nil || cursor.Format != cursorFormat {
			return nil, reason.Invalid.Errorf(
				"the page token is malformed; send the last reply's nextPageToken, or none")
		}
	}
	if cursor.Read == nil {
		cursor.Read = map[uint32]uint64{}
	}
	return cursor, nil
}
