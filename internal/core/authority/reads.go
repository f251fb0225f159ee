package authority

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A page reads and returns a bounded number of roots, since revokes wait while it is made.
	pageReads = 2048
	pageRoots = 500
	// pageEvidenceReads bounds the roots on a page whose survivors must be found in their stored evidence.
	pageEvidenceReads = 32
	// pageArchiveReads bounds those that are read from the archive, which the shard does not wait for.
	pageArchiveReads = 128
)

var unfinishedStates = []string{"live", "cut", "fenced"}

// read answers a request that changes nothing, once the leadership is confirmed.
func (r *reporter) read(request proto.Message, reply replica.Reply) {
	switch request := request.(type) {
	case *pb.Await:
		r.readAndReport(request, replica.AnswerTo(request, reply))
	case *pb.ListBlocks:
		reply(r.blocks.List(), nil)
	case *pb.ListShared:
		r.listShared(request, replica.AnswerTo(request, reply))
	case *pb.GetOwners:
		r.getOwners(request, replica.AnswerTo(request, reply))
	case *pb.GetEnded:
		reply(r.getEnded(request), nil)
	case *pb.SelectRoots:
		r.selectRoots(request, replica.AnswerTo(request, reply))
	case *pb.ListRoots:
		r.list(request.Filter, request.After, reply)
	case *pb.ListCuts:
		if err := r.checkNoneIsPartial(request); err != nil {
			reply(nil, err)
			return
		}
		r.audit.ReadCuts(r.archivist.Worker, request, replica.AnswerTo(request, reply))
	case *pb.ListAudit:
		r.audit.Read(r.archivist.Worker, request, replica.AnswerTo(request, reply))
	default:
		reply(nil, reason.Invalid.Errorf("shard %s does not serve %T; upgrade its nodes", r.group.Name, request))
	}
}

func (r *reporter) readAndReport(request *pb.Await, reply replica.Answer[*pb.Revocations]) {
	roots := make([]ident.Root, len(request.Roots))
	for i, ref := range request.Roots {
		roots[i] = ident.NewRoot(ref.GetRoot(), ref.GetEpoch())
	}
	named := slices.DeleteFunc(slices.Clone(roots), func(root ident.Root) bool { return root.Epoch() == 0 })
	r.readAhead(replica.Urgent, r.fetchRecords(named...), func() {
		for i, ref := range request.Roots {
			var err error
			if roots[i], _, err = r.resolve(ref); err != nil {
				reply(nil, err)
				return
			}
		}
		r.report(roots, request.WaitMs, request.UntilFirst, reply)
	})
}

// selectRoots only names the epochs, since their revoke waits while it runs.
func (r *reporter) selectRoots(request *pb.SelectRoots, reply replica.Answer[*pb.RootPage]) {
	filter := &apiv1.ListRootsRequest{Labels: request.Labels, Issuer: request.Issuer, States: unfinishedStates}
	candidates := r.unacknowledged.candidates(filter, ident.Root(request.After), pageReads)
	r.readAhead(replica.Urgent, r.fetchRecords(candidates...), func() {
		reply(r.page(candidates, filter, func(root ident.Root, _ *pb.RootRecord) *apiv1.Root {
			return &apiv1.Root{Root: root.Name(), Epoch: root.Epoch()}
		}), nil)
	})
}

// list takes its candidates from the smallest set that has all that match the filter.
// Only a list of acknowledged roots by no label and no issuer reads all of the shard's history.
func (r *reporter) list(filter *apiv1.ListRootsRequest, after []byte, reply replica.Reply) {
	states := filter.GetStates()
	var candidates []ident.Root
	if len(states) > 0 && !slices.ContainsFunc(states, func(state string) bool {
		return state == "live" || state == "suspended" || state == "expiring" || state == "forced"
	}) {
		candidates = r.pending.after(ident.Root(after), pageReads)
	} else {
		candidates = r.unacknowledged.candidates(filter, ident.Root(after), pageReads)
	}
	answer := func() {
		r.readAhead(replica.Background, r.fetchRecords(candidates...), func() {
			matches := func(record *pb.RootRecord) bool { return hasLabelsAndIssuer(record, filter) }
			r.archivist.CompletePage(r.page(candidates, filter, r.describe), filter, matches, reply)
		})
	}
	if len(states) > 0 && !slices.Contains(states, "acknowledged") {
		answer()
		return
	}
	stored := r.history.FinalRoots(filter, string(after), pageReads)
	if stored == nil {
		stored = r.roots.Keys("", string(after), pageReads)
	}
	r.leader.Offload(replica.Background, func() {
		for _, key := range stored() {
			candidates = append(candidates, ident.Root(key))
		}
		slices.Sort(candidates)
		candidates = slices.Compact(candidates)
		candidates = candidates[:min(len(candidates), pageReads)]
	}, answer)
}

func (r *reporter) page(
	candidates []ident.Root, filter *apiv1.ListRootsRequest, describe func(ident.Root, *pb.RootRecord) *apiv1.Root,
) *pb.RootPage {
	size := pageRoots
	if wanted := int(filter.GetPageSize()); wanted > 0 {
		size = min(size, wanted)
	}
	page, evidenceReads, archiveReads := &pb.RootPage{}, 0, 0
	for i, root := range candidates {
		if record := r.peek(root); record != nil && r.matches(root, record, filter) {
			page.Roots = append(page.Roots, describe(root, record))
			if record.HasLeft() {
				archiveReads++
			} else if mustReadEvidence(record) {
				evidenceReads++
			}
		}
		full := len(page.Roots) == size || evidenceReads == pageEvidenceReads || archiveReads == pageArchiveReads
		if full && i+1 < len(candidates) || i+1 == pageReads {
			page.Next = []byte(root)
			break
		}
	}
	return page
}

func hasLabelsAndIssuer(record *pb.RootRecord, filter *apiv1.ListRootsRequest) bool {
	return selector.Matches(record.Labels, filter.GetLabels()) &&
		(filter.GetIssuer() == "" || issuedBy(record, filter.Issuer))
}

// matches lets any labels and issuer pass for an epoch that is in the archive.
func (r *reporter) matches(root ident.Root, record *pb.RootRecord, filter *apiv1.ListRootsRequest) bool {
	if record.Stop != nil && !listsStops(filter) {
		return false
	}
	id, part := root.Name(), filter.GetContains()
	if filter.GetIgnoreCase() {
		id, part = strings.ToLower(id), strings.ToLower(part)
	}
	inState := func(state string) bool { return r.isIn(state, root, record) }
	return (record.HasLeft() || hasLabelsAndIssuer(record, filter)) &&
		strings.Contains(id, part) &&
		(len(filter.GetStates()) == 0 || slices.ContainsFunc(filter.States, inState))
}

// listsStops reports a filter that looks only for revokes that need attention. Any other is a list of roots.
func listsStops(filter *apiv1.ListRootsRequest) bool {
	return len(filter.GetStates()) > 0 && all(filter.States, func(state string) bool {
		return state != "live" && state != "acknowledged"
	})
}

func (r *reporter) isIn(state string, root ident.Root, record *pb.RootRecord) bool {
	switch state {
	case "suspended":
		return isSuspended(record)
	case "expiring":
		return record.Cut == nil && record.TtlMs > 0
	case "unconfirmed":
		return record.Cut != nil && !record.Final && r.revocation(root, record).Unconfirmed
	}
	return state == r.state(root, record)
}

func (r *reporter) describe(root ident.Root, record *pb.RootRecord) *apiv1.Root {
	return &apiv1.Root{
		Root: root.Name(), Epoch: root.Epoch(), Services: record.Services, Labels: record.Labels,
		Issuer: record.Issuer, CreatedAt: formatTime(record.CreatedMs), Revocation: r.revocation(root, record),
		TtlMs: record.TtlMs, ExpiresAt: r.expirer.expiresAt(root),
	}
}

// checkRoots confirms the leadership only before it denies an epoch, since one that exists always will.
func (r *reporter) checkRoots(request *pb.CheckRoots, reply replica.Answer[*pb.Empty]) {
	r.expectCuts(len(request.Roots)) // A revoke of many roots checks them all first.
	check := func() error { return r.unknownAmong(request.Roots) }
	if check() == nil {
		reply(&pb.Empty{}, nil)
		return
	}
	r.leader.Read(func() {
		if err := check(); err != nil {
			reply(nil, err)
		} else {
			reply(&pb.Empty{}, nil)
		}
	})
}
