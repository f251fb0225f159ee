package stopreport

import (
	"strconv"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
)

func TestASharedSurvivorThatNoEpochNamesCountsOnce(t *testing.T) {
	report := Report{Whole: true}
	var named []*apiv1.Survivor
	for i := range 12 {
		named = append(named, &apiv1.Survivor{Carrier: strconv.Itoa(i), Bucket: string(certificate.Rebound)})
		report.Shared = append(report.Shared, &apiv1.SharedCarrier{
			Id: strconv.Itoa(i), ListedBy: []*apiv1.RootEpoch{{Root: "a", Epoch: 1}, {Root: "b", Epoch: 1}},
		})
	}
	for _, root := range []string{"a", "b"} {
		report.Epochs = append(report.Epochs,
			&apiv1.Revocation{Root: root, Epoch: 1, Acknowledged: true, Rebound: 12, Survivors: named[:10]})
	}
	if got := report.Counts().Rebound; got != 12 {
		t.Errorf("12 carriers count as %d", got)
	}
}
