//go:build integration

package river

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

func TestAReaderOfTheQueueGetsNoToken(t *testing.T) {
	r := start(t)
	job := r.enqueue(r.agent("run"), "acme", nil)
	request := &apiv1.OpenTokenRequest{Sealed: r.field(job, "metadata #>> '{rootfence_carrier,sealed}'")}
	auditor := r.Cluster.File
	auditor.OperatorKey = must.Get(r.Client.Cluster(client.Options{}).CreateKey(r.Ctx,
		&apiv1.CreateKeyRequest{Name: "reader", Roles: []string{"auditor"}})).Secret
	_, err := localtest.Connect(t, auditor).Sink(service, client.Options{}).OpenToken(r.Ctx, request)
	r.Want(err, reason.Forbidden)

	r.plainWorker(succeed)
	r.reaches(job, "state = 'completed'")
	r.pg.Want("0", "SELECT count(*) FROM river_job WHERE strpos(river_job::text, '"+token.Prefix+"') > 0")
}

func TestAJobOfAnEarlierReleaseIsWorked(t *testing.T) {
	r := start(t)
	job, earlier := r.enqueue(r.agent("run"), "acme", nil), r.agent("earlier")
	must.Get(r.pg.Pool.Exec(r.Ctx, `UPDATE river_job SET metadata = jsonb_build_object('rootfence_carrier',
		jsonb_build_object('version', 1, 'id', $1::text, 'token', $2::text))`, earlier.Id, earlier.Token))
	r.plainWorker(succeed)
	r.reaches(job, "state = 'completed' AND metadata #>> '{rootfence_receipt,root}' = 'earlier'")
}

func TestAJobsKindMustBeInItsParentsScope(t *testing.T) {
	r := start(t)
	parent := r.agent("run")
	limited := func(pattern string) *apiv1.SpawnedCarrier {
		spec := &apiv1.CarrierSpec{Name: pattern, Kind: "task", Services: []string{service}, Allow: []string{pattern}}
		request := &apiv1.SpawnRequest{Token: parent.Token, Carriers: []*apiv1.CarrierSpec{spec}}
		return must.Get(r.Client.Spawn(r.Ctx, request)).Carriers[0]
	}
	allowed, other := r.enqueue(limited("tool:invoice"), "acme", nil), r.enqueue(limited("tool:quote"), "acme", nil)
	r.plainWorker(succeed)
	r.reaches(allowed, "state = 'completed'")
	r.reaches(other, "errors[1] ->> 'error' LIKE '%FORBIDDEN%'")
	r.ran(1)
}
