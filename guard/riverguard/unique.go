package riverguard

import (
	"context"
	"errors"

	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// checkStandIn refuses a duplicate if the job that River has kept in its place can never be worked.
func (f *Fence) checkStandIn(ctx context.Context, standing *rivertype.JobRow) error {
	c, _, err := readMetadata(standing)
	if err != nil || standing.FinalizedAt != nil || c.Version != sealedVersion {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, spawnTimeout)
	defer cancel()
	found, err := f.Client.CheckCarrier(ctx, &apiv1.CheckCarrierRequest{Token: c.Sealed, SealedFor: f.Service})
	switch {
	case errors.Is(err, reason.NotFound):
		return nil // This serves running clusters of release 0.6.0, which have no such call.
	case found.GetEnded(), errors.Is(err, reason.Unauthenticated):
		return reason.KeyReused.Errorf("a unique job is a duplicate of job %d, whose carrier %s has ended; "+
			"roll this insert back, cancel that job, and insert again", standing.ID, c.ID)
	}
	return err
}
