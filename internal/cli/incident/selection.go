package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

const largestPage = 1000

// Selection is what an operator named: a list or, without one, labels and an issuer that must all match.
type Selection struct {
	List   *List
	Labels map[string]string
	Issuer string
}

// Find returns the listed epochs in whatever state, or the matching ones in one of the states, or in any if none is
// given.
func (s Selection) Find(ctx context.Context, c *client.Client, states ...string) (set Epochs, err error) {
	if s.List != nil {
		s.List.cluster = c.Map().ClusterId
		return s.List.Resolve(ctx, stateAt(c))
	}
	err = EachRoot(ctx, c, &apiv1.ListRootsRequest{Labels: s.Labels, Issuer: s.Issuer, States: states},
		func(root *apiv1.Root) error {
			set = append(set, root.Revocation)
			return nil
		})
	if err == nil && len(set) == 0 {
		err = reason.NotFound.Errorf("no root matches; " +
			"check the labels, the issuer and the roots' states with `rootfence root list`")
	}
	return set.distinct(), err
}

// stateAt is GetRevocation, which fails for an epoch that a new leader cannot confirm, and for an archived
// one while the store is down. A revoker's dry run does not.
func stateAt(c *client.Client) Lookup {
	return func(ctx context.Context, epoch *apiv1.RootEpoch) (*apiv1.Revocation, error) {
		soon, cancel := context.WithTimeout(ctx, firstPatience)
		defer cancel()
		state, err := c.GetRevocation(soon, epoch)
		if !IsPassing(err) {
			return state, err
		}
		preview, err := c.Revoke(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, DryRun: true})
		if err == nil && (preview.Revocations[0].Unconfirmed || preview.Revocations[0].Brief) {
			return preview.Revocations[0], nil
		}
		return c.GetRevocation(ctx, epoch)
	}
}

// NotRevocable says that so many epochs match, and are beyond a limited key.
func NotRevocable(epochs int) string {
	return fmt.Sprintf("this key is limited to some issuers' roots, and may not stop %d that match and have not "+
		"stopped; use a key with the role revoker", epochs)
}

func errNotRevocable(epochs int) error { return reason.Forbidden.Errorf("%s", NotRevocable(epochs)) }

// whyNothing is the error for labels and an issuer that match no unfinished epoch. It says who came first, if anyone.
func (s Selection) whyNothing(ctx context.Context, c *client.Client) error {
	const nothing = "no root that matches is still to be revoked"
	page, err := Patiently(ctx, c.ListRoots, &apiv1.ListRootsRequest{Labels: s.Labels, Issuer: s.Issuer})
	if err != nil {
		return reason.NotFound.Errorf("%s, and those that have ended could not be listed (%v)", nothing, err)
	}
	if len(page.Roots) == 0 {
		return reason.NotFound.Errorf("%s, of those that this key can see; "+
			"check the labels and the issuer with `rootfence root list`", nothing)
	}
	// One may have begun since the search, or be another issuer's on a node that does not count those.
	if at := slices.IndexFunc(page.Roots, func(r *apiv1.Root) bool { return !IsFinal(r.Revocation) }); at >= 0 {
		return fmt.Errorf("%s matches and has not stopped, but the search for this key's roots did not find it; "+
			"run this again, or use a key with the role revoker", Name(page.Roots[at].Revocation))
	}
	last := slices.MaxFunc(page.Roots, func(a, b *apiv1.Root) int {
		return cmp.Compare(a.Revocation.RevokedAt, b.Revocation.RevokedAt)
	}).Revocation
	return reason.NotFound.Errorf("%s: %s, for one, was revoked by %s at %s for %q; "+
		"`rootfence revocation` with the same labels and issuer shows them all",
		nothing, Name(last), last.RevokedBy, last.RevokedAt, last.Reason)
}

// Resembling returns the live roots that the labels do not match, but that whoever typed them may have meant.
func Resembling(ctx context.Context, c *client.Client, labels map[string]string) (similar []*apiv1.Root, err error) {
	filter := &apiv1.ListRootsRequest{Labels: labels, Similar: true, States: []string{"live"}}
	err = EachRoot(ctx, c, filter, func(root *apiv1.Root) error {
		similar = append(similar, root)
		return nil
	})
	return similar, err
}

// EachRoot visits every epoch that matches. It uses up the filter.
func EachRoot(
	ctx context.Context, c *client.Client, filter *apiv1.ListRootsRequest, visit func(*apiv1.Root) error,
) error {
	for filter.PageSize = largestPage; ; {
		page, err := Patiently(ctx, c.ListRoots, filter)
		for i := 0; err == nil && i < len(page.Roots); i++ {
			err = visit(page.Roots[i])
		}
		filter.PageToken = page.GetNextPageToken()
		if err != nil || filter.PageToken == "" {
			return err
		}
	}
}

// digest is the same for a list that was sorted, or saved another way. The list must have been resolved.
func (s Selection) digest(cluster string) string {
	var named []string
	if s.List != nil {
		named = s.List.meant
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", cluster, named, s.Labels, s.Issuer))
	return fmt.Sprintf("%x", sum[:12])
}
