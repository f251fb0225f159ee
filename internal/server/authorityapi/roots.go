package authorityapi

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	defaultRootsPerPage = 100
	// maxScans bounds the work for one page, when a filter matches few roots.
	maxScans = 64
)

const stateLive = "live"

var stateNames = slices.Concat(revocation.States, revocation.NarrowerStates)

// CreateRoot implements apiv1.AuthorityServer.
func (a *Server) CreateRoot(ctx context.Context, r *apiv1.CreateRootRequest) (*apiv1.RootGrant, error) {
	actor, err := a.authorize(ctx, access.Issuer)
	err = cmp.Or(err, revocation.CheckNoSecret("the root's id", r.Root))
	for name, value := range r.Labels {
		if err == nil {
			err = revocation.CheckNoSecret("a label", name+"="+value)
		}
	}
	var fixed map[string]string
	if err == nil {
		fixed, err = a.config.Access.Labels(rpc.Key(ctx))
	}
	if err == nil {
		r, err = withCallersLabels(r, fixed)
	}
	if err != nil {
		return nil, err
	}
	services, err := relay.CheckServices(a.config.Caller.Map(), r.Services)
	if err := cmp.Or(checkRoot(r.Root), checkLabels(r.Labels), err); err != nil {
		return nil, err
	}
	request := &pb.Authorize{Root: r.Root, Services: services, Labels: r.Labels, Actor: actor, TtlMs: r.TtlMs}
	request.CallersLabels = fixed
	return a.grant(ctx, request)
}

// Reauthorize implements apiv1.AuthorityServer.
func (a *Server) Reauthorize(ctx context.Context, r *apiv1.ReauthorizeRequest) (*apiv1.RootGrant, error) {
	actor, err := a.authorize(ctx, access.Issuer)
	if err := cmp.Or(err, checkRoot(r.Root)); err != nil {
		return nil, err
	}
	if r.AfterEpoch == 0 || r.AfterEpoch == math.MaxUint32 {
		return nil, reason.Invalid.Errorf("afterEpoch is %d; name the epoch that was revoked", r.AfterEpoch)
	}
	if err := a.checkExceptServices(ctx, r); err != nil {
		return nil, err
	}
	request := &pb.Authorize{Root: r.Root, AfterEpoch: r.AfterEpoch, Actor: actor}
	request.CallersLabels, err = a.config.Access.Labels(rpc.Key(ctx))
	if err := cmp.Or(err, checkLabels(request.CallersLabels)); err != nil {
		return nil, err
	}
	return a.grant(ctx, request)
}

// checkExceptServices keeps the token of a root that reaches an isolated service from an edge that is not its own.
func (a *Server) checkExceptServices(ctx context.Context, r *apiv1.ReauthorizeRequest) error {
	if len(r.ExceptServices) == 0 {
		return nil
	}
	newest, err := a.read(ctx, &pb.Inspect{Root: &apiv1.RootEpoch{Root: r.Root}})
	isExcepted := func(service string) bool { return slices.Contains(r.ExceptServices, service) }
	if err == nil && slices.ContainsFunc(newest.Root.GetServices(), isExcepted) {
		return reason.Invalid.Errorf("the root reaches an isolated service, so this edge must not see its token; " +
			"send the call to one of that service's own edges, or to the nodes")
	}
	return err
}

func (a *Server) grant(ctx context.Context, request *pb.Authorize) (*apiv1.RootGrant, error) {
	ctx = a.withStanding(ctx)
	request.Rights = a.config.Access.Rights(rpc.Key(ctx))
	call := &relay.Call{To: a.shardOf(request.Root), Writes: true, Allowed: a.stillHas(ctx, access.Issuer)}
	if before := a.config.BeforeRoot; before != nil {
		if err := before(ctx, call.To); err != nil {
			return nil, err
		}
	}
	live, err := relay.Ask(ctx, a.config.Caller, request, call)
	if err != nil {
		return nil, err
	}
	// If the key is good now, the epoch is older than the key's revoke, and a selector that follows that finds it.
	if err := call.Allowed(); err != nil {
		return nil, reason.OutcomeUnknown.Errorf("the epoch is live, and its token is withheld, since the key was "+
			"refused after the call had waited (%v)", err)
	}
	itself := ident.Carrier{Birth: ident.NewRoot(request.Root, live.Epoch)}
	return &apiv1.RootGrant{Root: request.Root, Epoch: live.Epoch, Token: a.config.Keyring.Mint(itself, nil)}, nil
}

func (a *Server) shardOf(name string) *topology.Group {
	return a.config.Caller.Map().Shard(ident.SlotOf(name))
}

// inspect reads one epoch for a caller who may read.
func (a *Server) inspect(ctx context.Context, request *pb.Inspect) (*pb.RootDetail, error) {
	if err := cmp.Or(a.mayRead(ctx, request.Root), checkRoot(request.Root.Root)); err != nil {
		return nil, err
	}
	return a.read(ctx, request)
}

// read is in the class of evidence, which has a share of each round and does not queue behind spawns.
func (a *Server) read(ctx context.Context, request *pb.Inspect) (*pb.RootDetail, error) {
	return relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: a.shardOf(request.Root.Root), Background: true})
}

// GetRoot implements apiv1.AuthorityServer.
func (a *Server) GetRoot(ctx context.Context, r *apiv1.RootEpoch) (*apiv1.Root, error) {
	detail, err := a.inspect(ctx, &pb.Inspect{Root: r})
	if err != nil {
		return nil, err
	}
	root := proto.CloneOf(detail.Root)
	root.Revocation, err = a.confirmedState(ctx, root.Revocation)
	if err != nil {
		return nil, err
	}
	root.IncidentId = incidentOf(root.Revocation)
	if detail.Cut == nil {
		root.SealedCarriers = detail.Sealed.GetThrough() - uint32(len(detail.Sealed.GetListed()))
		var stopped []ident.Carrier
		for _, stop := range detail.Stops { // Only these still have the stopped carriers that have been sealed.
			stopped = slices.AppendSeq(stopped, stop.Carriers.All())
		}
		for carrier := range pb.SetOf(stopped...).All() {
			root.StoppedCarriers = append(root.StoppedCarriers, carrier.String())
		}
	}
	return root, nil
}

// ListCarriers implements apiv1.AuthorityServer.
func (a *Server) ListCarriers(ctx context.Context, r *apiv1.RootEpoch) (*apiv1.ListCarriersResponse, error) {
	detail, err := a.inspect(ctx, &pb.Inspect{Root: r, Manifest: true})
	if err != nil {
		return nil, err
	}
	return &apiv1.ListCarriersResponse{
		Carriers: authority.Carriers(detail), SealedThrough: detail.Sealed.GetThrough(),
	}, nil
}

// ListRoots implements apiv1.AuthorityServer.
func (a *Server) ListRoots(ctx context.Context, r *apiv1.ListRootsRequest) (*apiv1.ListRootsResponse, error) {
	if len(r.Before) > 0 {
		return a.listEarlier(ctx, r)
	}
	_, err := a.authorize(ctx, access.Auditor, access.Revoker, access.LimitedRevoker)
	if err := cmp.Or(err, a.checkFilter(r)); err != nil {
		return nil, err
	}
	labels := r.Labels
	if r.Similar {
		labels = nil
	}
	filter := func(size int) *apiv1.ListRootsRequest {
		return &apiv1.ListRootsRequest{
			Labels: labels, Issuer: r.Issuer, Contains: r.Contains, IgnoreCase: r.IgnoreCase, States: r.States,
			PageSize: uint32(size),
		}
	}
	shards, err := a.shardsNamed(r.Shard)
	if err != nil {
		return nil, err
	}
	list := relay.ListingOf(filter(0))
	shards, at, err := list.Resume(r.PageToken, shards)
	if err != nil {
		return nil, err
	}
	limit := a.reachOf(ctx, access.Auditor)
	if r.Revocable {
		limit = a.reachOf(ctx)
	}
	if at, err = a.openCursor(at); err != nil {
		return nil, err
	}
	size, out := int(min(cmp.Or(r.PageSize, defaultRootsPerPage), relay.FullPage)), &apiv1.ListRootsResponse{}
	// The command line and the console ask for these states before they revoke, which must not wait behind other work.
	beforeRevoke := slices.Equal(r.States, revocation.Unfinished)
	for scans := 0; len(shards) > 0 && len(out.Roots) < size && scans < maxScans; scans++ {
		request := &pb.ListRoots{Filter: filter(size - len(out.Roots)), After: at.Key}
		call := &relay.Call{To: shards[0], Urgent: beforeRevoke, Background: !beforeRevoke}
		page, err := relay.Ask(ctx, a.config.Caller, request, call)
		if err != nil {
			return nil, err
		}
		visible, undecided, err := a.visibleRoots(ctx, limit, page.Roots)
		if err == nil && undecided > 0 && !r.Revocable {
			err = errUndecided
		}
		if err != nil {
			return nil, err
		}
		at, out.Undecided = relay.Cursor{Key: page.Next}, out.Undecided+uint32(undecided)
		if !r.Similar && a.reachOf(ctx, access.Auditor) == nil {
			out.NotRevocable += uint32(len(page.Roots) - len(visible) - undecided)
		}
		for _, root := range visible {
			if !r.Similar || selector.Resembles(root.Labels, r.Labels) && !selector.Matches(root.Labels, r.Labels) {
				out.Roots = append(out.Roots, root)
			}
		}
		out.NextPageToken = list.Advance(&shards, a.sealCursor(limit, at))
		if undecided > 0 {
			break // It has waited for the archive, and the next scan may too.
		}
	}
	return out, nil
}

// shardsNamed returns the shard with that name or, for "", every shard.
func (a *Server) shardsNamed(name string) ([]*topology.Group, error) {
	shards := slices.DeleteFunc(slices.Clone(a.config.Caller.Map().Shards), func(shard *topology.Group) bool {
		return name != "" && shard.Name != name
	})
	if len(shards) == 0 {
		return nil, reason.NotFound.Errorf("no shard is named %.80q; `rootfence status` shows the names", name)
	}
	return shards, nil
}

func (a *Server) checkFilter(r *apiv1.ListRootsRequest) error {
	for _, state := range r.States {
		if !slices.Contains(stateNames, state) {
			return reason.Invalid.Errorf("the state %.40q is unknown; use %s", state, strings.Join(stateNames, ", "))
		}
	}
	return cmp.Or(limits.Count("states", len(r.States), len(stateNames)),
		checkSelector(r.Labels, r.Issuer), limits.OptionalText("contains", r.Contains, limits.RootName))
}
