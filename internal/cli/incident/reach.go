package incident

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// firstPatience is how long a silent shard holds up the cuts at the others. It outlasts most failovers.
const firstPatience = 2 * time.Second

// errSilent is a Lookup's answer for an epoch whose shard does not answer.
var errSilent = errors.New("its shard does not answer")

// IsPassing reports that the cluster, not the request or this machine, is at fault.
func IsPassing(err error) bool {
	r, fromCluster := errors.AsType[reason.Reason](err)
	return fromCluster && (r.Temporary() || r.Uncertain())
}

// search is one attempt to find the epochs of a revoke. It leaves out the shards that do not answer.
type search struct {
	client   *client.Client
	shards   *topology.Map
	patience time.Duration
	// readOnly says that no stop follows.
	readOnly bool

	mu sync.Mutex
	// silent has each such shard's error, by its name.
	silent map[string]error
	// created has the time at which each epoch began that labels or an issuer have matched.
	created map[ident.Root]string
	// notRevocable counts the matching epochs that the key can see, and may not revoke.
	notRevocable int
}

func newSearch(c *client.Client, patience time.Duration) (*search, error) {
	shards, err := topology.New(c.Map())
	return &search{
		client: c, shards: shards, patience: patience, silent: map[string]error{}, created: map[ident.Root]string{},
	}, err
}

func (s *search) shardOf(root string) string { return s.shards.Shard(ident.SlotOf(root)).Name }

// cause is why the shard was left out, or nil.
func (s *search) cause(shard string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.silent[shard]
}

// ask makes one call that needs the shard, unless an earlier one found it silent.
func (s *search) ask(ctx context.Context, shard string, call func(context.Context) error) error {
	if s.cause(shard) != nil {
		return errSilent
	}
	bounded, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	err := call(bounded)
	if !IsPassing(err) || ctx.Err() != nil {
		return err
	}
	s.leaveOut(shard, err)
	return errSilent
}

func (s *search) leaveOut(shard string, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silent[shard] = cause
}

// lookUp uses a dry run. Unlike GetRevocation, that answers for an epoch that a new leader cannot confirm.
func (s *search) lookUp(ctx context.Context, epoch *apiv1.RootEpoch) (state *apiv1.Revocation, err error) {
	err = s.ask(ctx, s.shardOf(epoch.Root), func(ctx context.Context) error {
		preview, err := s.client.Revoke(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, DryRun: true})
		if errors.Is(err, reason.Forbidden) && s.readOnly {
			state, err = s.client.GetRevocation(ctx, epoch) // An auditor may preview too.
		} else if err == nil {
			state = preview.Revocations[0]
		}
		return err
	})
	return state, err
}

// find returns the listed epochs, or the matching ones that are not yet acknowledged, and the shards that may have
// more. With a list that needs correcting, it returns the other lines' epochs as well as the error.
func (s *search) find(ctx context.Context, selection Selection) (set Epochs, unreached []string, err error) {
	if selection.List == nil {
		set, err = s.match(ctx, selection)
		return set, slices.Sorted(maps.Keys(s.silent)), err
	}
	set, err = selection.List.resolve(ctx, s.lookUp)
	for _, ref := range selection.List.unasked {
		unreached = append(unreached, s.shardOf(ref.Root))
	}
	slices.Sort(unreached)
	return set, slices.Compact(unreached), err
}

func (s *search) match(ctx context.Context, selection Selection) (Epochs, error) {
	shards := s.shards.Shards
	found := make([]Epochs, len(shards))
	err := each(ctx, len(shards), func(ctx context.Context, i int) (err error) {
		found[i], err = s.matchIn(ctx, shards[i].Name, selection)
		return err
	})
	return slices.Concat(found...).distinct(), err
}

// matchIn returns what the shard has given, which is not all if it has left the shard out.
func (s *search) matchIn(ctx context.Context, shard string, selection Selection) (found Epochs, err error) {
	filter := &apiv1.ListRootsRequest{
		Labels: selection.Labels, Issuer: selection.Issuer, States: revocation.Unfinished, PageSize: largestPage,
		Shard: shard, Revocable: true,
	}
	undecided := uint32(0)
	for more := true; more && err == nil; more = filter.PageToken != "" {
		err = s.ask(ctx, shard, func(ctx context.Context) error {
			page, err := s.client.ListRoots(ctx, filter)
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, root := range page.GetRoots() {
				if s.shardOf(root.Root) == shard {
					found, s.created[keyOf(root.Revocation)] = append(found, root.Revocation), root.CreatedAt
				}
			}
			s.notRevocable += int(page.GetNotRevocable())
			filter.PageToken, undecided = page.GetNextPageToken(), undecided+page.GetUndecided()
			return err
		})
	}
	if undecided > 0 {
		s.leaveOut(shard, reason.Unavailable.Errorf(
			"only the archive knows whose %d of the matching roots are, and it cannot be read", undecided))
	}
	if errors.Is(err, errSilent) {
		err = nil
	}
	return found, err
}

// states returns the state of each epoch. One whose shard is silent is not known to be cut, and so counts as live.
func (s *search) states(ctx context.Context, source string, refs []Ref) (Epochs, error) {
	list := listOf(source, refs)
	set, err := list.Resolve(ctx, s.lookUp)
	for _, ref := range list.unasked {
		set = append(set, &apiv1.Revocation{Root: ref.Root, Epoch: ref.Epoch, State: "live"})
	}
	return set.distinct(), err
}
