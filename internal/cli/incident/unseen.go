package incident

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// unseen is a revoke of a root's newest epoch. The cluster ties the request id to the epoch that it takes.
type unseen struct {
	Root      string `json:"root"`
	RequestID string `json:"requestId"`
}

// NewUnseenPlan is for the newest epoch of one root, while the cluster describes nothing. Confirm the plan, and then
// revoke with the request id. The plan is nil if the request may mean epochs that an earlier run has confirmed.
func NewUnseenPlan(c *client.Client, request Request, root string) (_ *Plan, requestID string) {
	cluster := c.Map().ClusterId
	request.Reason, request.List = revocation.Reason(request.Reason), &List{meant: []string{Ref{Root: root}.key()}}
	p := &Plan{request: request, path: filepath.Join(request.Dir, recordPrefix+request.digest(cluster)+recordSuffix)}
	records, damaged, err := readRecords(request.Dir, cluster)
	if err != nil || !request.Afresh && slices.Contains(damaged, p.path) {
		return nil, ""
	}
	earlier, found := records[p.path]
	if found && request.goesOnWith(earlier) {
		if p.record = earlier; earlier.Unseen == nil || !request.resumes(earlier) {
			return nil, ""
		}
		return p, earlier.Unseen.RequestID
	}
	for _, r := range records {
		shares := slices.ContainsFunc(r.Epochs, func(ref Ref) bool { return ref.Root == root })
		if shares && !request.Afresh && !r.Finished && r.Reason == request.Reason {
			return nil, ""
		}
	}
	s, err := newSearch(c, CallTimeout)
	if err != nil {
		return nil, ""
	}
	for requestID == "" || s.shardOf(requestID) != s.shardOf(root) {
		requestID = rand.Text()
	}
	p.record = record{
		Version: recordVersion, Cluster: cluster, Reason: request.Reason, ConfirmedAt: time.Now().UTC(),
		Replaced: earlier.everyEpoch(), Unseen: &unseen{root, requestID},
	}
	return p, requestID
}

// seen returns the record with the epoch that its unseen revoke took. If that took none, it is the newest.
func (r record) seen(ctx context.Context, c *client.Client) (record, error) {
	if r.Unseen == nil {
		return r, nil
	}
	preview, err := Patiently(ctx, c.Revoke, &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{{Root: r.Unseen.Root}}, RequestId: r.Unseen.RequestID, DryRun: true,
	})
	if err != nil {
		return r, fmt.Errorf("an earlier run sent this revoke while the cluster waited for the archive, "+
			"and it is not known which epoch that took (%w); give --epoch, or add --afresh for the newest", err)
	}
	for _, state := range preview.Revocations {
		r.Epochs = append(r.Epochs, Ref{state.Root, state.Epoch})
	}
	r.Unseen = nil
	return r, nil
}
