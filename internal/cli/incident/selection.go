package incident

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// Selection is what an operator named: a list or, without one, labels and an issuer that must all match.
type Selection struct {
	List   *List
	Labels map[string]string
	Issuer string
}

// ToRevoke returns the listed epochs, or the matching ones that are not yet acknowledged. It changes nothing.
func (s Selection) ToRevoke(ctx context.Context, c *client.Client) (Epochs, error) {
	if s.List != nil {
		s.List.checkTokens(c.Map().ClusterId)
		return s.List.Resolve(ctx, previewOf(c))
	}
	preview, err := Patiently(ctx, c.Revoke, &apiv1.RevokeRequest{Labels: s.Labels, Issuer: s.Issuer, DryRun: true})
	if errors.Is(err, reason.NotFound) {
		return nil, nil
	}
	return Epochs(preview.GetRevocations()).distinct(), err
}

// previewOf looks an epoch up by a dry run. Unlike GetRevocation, that answers for one whose acknowledgement
// a new leader cannot confirm.
func previewOf(c *client.Client) Lookup {
	return func(ctx context.Context, epoch *apiv1.RootEpoch) (*apiv1.Revocation, error) {
		preview, err := c.Revoke(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, DryRun: true})
		if errors.Is(err, reason.Forbidden) {
			return c.GetRevocation(ctx, epoch) // An auditor may preview too.
		} else if err != nil {
			return nil, err
		}
		return preview.Revocations[0], nil
	}
}

// Find returns the listed epochs in whatever state, or the matching ones in one of the states, or in any if none is
// given.
func (s Selection) Find(ctx context.Context, c *client.Client, states ...string) (set Epochs, err error) {
	if s.List != nil {
		s.List.checkTokens(c.Map().ClusterId)
		return s.List.Resolve(ctx, c.GetRevocation)
	}
	err = EachRoot(ctx, c, &apiv1.ListRootsRequest{Labels: s.Labels, Issuer: s.Issuer, States: states},
		func(root *apiv1.Root) error {
			set = append(set, root.Revocation)
			return limits.Count("roots", len(set), limits.RootsPerRevoke)
		})
	if err == nil && len(set) == 0 {
		err = reason.NotFound.Errorf("no root matches; " +
			"check the labels, the issuer and the roots' states with `rootfence root list`")
	}
	return set.distinct(), err
}

// EachRoot visits every epoch that matches. It uses up the filter.
func EachRoot(
	ctx context.Context, c *client.Client, filter *apiv1.ListRootsRequest, visit func(*apiv1.Root) error,
) error {
	const largestPage = 1000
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
