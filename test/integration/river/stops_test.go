//go:build integration

package river

import (
	"testing"

	"github.com/rootfence/rootfence/certificate"
)

func TestAStopCancelsOnlyItsOwnCarriersJobs(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 2, service)
	r.agent("heir")
	doomed, rebound := r.enqueue(agents[0], "doomed", nil), r.enqueue(agents[0], "rebound", nil)
	named, sibling := r.enqueue(agents[1], "named", nil), r.enqueue(agents[1], "sibling", nil)
	r.Must(r.Rebind(r.carrier(rebound), "heir"))
	stop := r.StopCarrier(agents[0].Id)
	r.StopCarrier(r.carrier(named).Id)
	r.plainWorker(succeed)
	r.reaches(doomed, cancelledAsRevoked)
	r.reaches(named, cancelledAsRevoked)
	r.reaches(rebound, "state = 'completed' AND metadata #>> '{rootfence_receipt,root}' = 'heir'")
	r.reaches(sibling, "state = 'completed' AND attempt = 1")
	r.ran(2)
	r.Certified(stop, r.carrier(doomed), certificate.Rejected, 0)
	r.Certified(stop, r.carrier(rebound), certificate.Rebound, 0)
}
