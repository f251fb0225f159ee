package incident

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// ConfirmStop notes in the directory, unless that is empty, that a carrier is about to be stopped. The ids of its
// stops are known only after the cut, so call Answered or Refused then.
func ConfirmStop(dir, cluster, carrier, why string) (*Plan, error) {
	p := &Plan{request: Request{Dir: dir}, path: stopRecordPath(dir, cluster, carrier)}
	// No later run takes this set up again, since a carrier's id always means the same stops.
	p.record = record{
		Version: recordVersion, Cluster: cluster, Reason: revocation.Reason(why), ConfirmedAt: time.Now().UTC(),
		Finished: true, Carrier: carrier,
	}
	if _, err := os.Lstat(p.path); !errors.Is(err, fs.ErrNotExist) {
		return p, nil // An earlier run's record may have the stops already.
	}
	p.provisional = dir != ""
	return p, p.Confirm()
}

// Answered saves the carrier's stops, and the revokes of whole roots that stand in for a stop.
func (p *Plan) Answered(states Epochs) error {
	p.Epochs = states
	for _, r := range states {
		p.record.Epochs = append(p.record.Epochs, Ref{r.Root, r.Epoch})
	}
	return p.Confirm()
}

// Refused takes back what ConfirmStop, or the plan of an unseen revoke, has noted.
func (p *Plan) Refused() error {
	if !p.provisional {
		return nil
	}
	if p.displaced != nil {
		p.record = *p.displaced
		return p.Confirm()
	}
	return os.Remove(p.path)
}

// ForgetStop is for an id that names no carrier. It removes the note of any run that got no answer for that id.
func ForgetStop(dir, cluster, carrier string) error {
	if dir == "" {
		return nil
	}
	path := stopRecordPath(dir, cluster, carrier)
	records, _, err := readRecords(dir, cluster)
	if noted, found := records[path]; err != nil || !found || len(noted.Epochs) > 0 {
		return err
	}
	return os.Remove(path)
}

func stopRecordPath(dir, cluster, carrier string) string {
	name := Selection{List: &List{meant: []string{carrier}}}.digest(cluster)
	return filepath.Join(dir, recordPrefix+"carrier-"+name+recordSuffix)
}

// WithoutStandIns drops the roots that the list, which may be nil, has only because a stopped carrier was under them.
func (l *List) WithoutStandIns(set Epochs) Epochs {
	return set.Where(func(r *apiv1.Revocation) bool {
		return l == nil || r.Stop != nil || !l.onlyForCarrier[Ref{r.Root, r.Epoch}]
	})
}

// RepeatStop is Revoke for a carrier's stops. Revoke itself would claim a finished root for the stop's incident.
func (p *Plan) RepeatStop(ctx context.Context, c *client.Client, why string, wait time.Duration) error {
	if len(p.Epochs.Where(IsFinal)) == len(p.Epochs) {
		return nil
	}
	response, err := Patiently(ctx, c.RevokeCarrier, &apiv1.RevokeCarrierRequest{
		Carrier: p.record.Carrier, Reason: why, WaitMs: new(uint32(wait.Milliseconds())),
	})
	states, err := statesIn(err)
	p.Epochs.update(p.Epochs.places(), append(states, response.GetRevocations()...))
	return err
}
