package field

import (
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnAttestedExitStartsTheDeclaredTime(t *testing.T) {
	s := start(t, local.Spec{Services: fleet.StandIns("mail"), Shards: 1})
	cluster := s.Client.Cluster(client.Options{})
	must.Get(cluster.Declare(s.Ctx,
		&apiv1.DeclareRequest{Service: "mail", Declarations: &apiv1.Declarations{FinishedWithinMs: 1}}))
	with := func(name string, roles ...string) *client.Client {
		config := must.Get(s.Cluster.File.Config())
		config.Key = must.Get(cluster.CreateKey(s.Ctx, &apiv1.CreateKeyRequest{Name: name, Roles: roles})).Secret
		c := must.Get(client.New(s.Ctx, config))
		t.Cleanup(func() { c.Close() })
		return c
	}
	attester, others := with("kubernetes", "attester"), with("others", "revoker", "auditor", "service:mail")
	admit := func(carrier *apiv1.SpawnedCarrier, key, container string) {
		must.Get(s.Client.Sink("mail", client.Options{}).Admit(s.Ctx, &apiv1.AdmitRequest{
			Token: carrier.Token, Key: key, PayloadDigest: make([]byte, 32),
			Holder: key + ident.ContainerMark(container) + ident.GuardMark,
		}))
	}
	carrier := s.Root("exited", 1, "mail")[0]
	admit(carrier, "early", "pod-1")
	admit(s.Root("paused", 1, "mail")[0], "k", "pod-10")

	request := &apiv1.AttestExitRequest{Containers: []string{"pod-1"}, Note: "exit code 137"}
	refused := func(want reason.Reason, call func() error) {
		s.Until("a call gets "+string(want), func() bool { return reason.Of(call()) == want })
	}
	attest := func(c *client.Client, r *apiv1.AttestExitRequest) func() error {
		return func() error {
			_, err := c.AttestExit(s.Ctx, r)
			return err
		}
	}
	refused(reason.Forbidden, attest(others, request))
	refused(reason.Invalid, attest(attester, &apiv1.AttestExitRequest{Containers: []string{""}, Note: "unset"}))
	refused(reason.Invalid, attest(attester, &apiv1.AttestExitRequest{Containers: request.Containers}))
	refused(reason.Forbidden, func() error {
		_, err := attester.Revoke(s.Ctx, fleet.Revocation("exited"))
		return err
	})
	untilSilent := func(r *apiv1.AttestExitRequest, want ...string) {
		s.Until("the silent containers are "+strings.Join(want, " "), func() bool {
			answer, err := attester.AttestExit(s.Ctx, r)
			return err == nil && answer.Unreachable == nil &&
				(want == nil || slices.Equal(slices.Sorted(slices.Values(answer.Silent)), want))
		})
	}
	untilSilent(request)
	admit(carrier, "late", "pod-1")
	untilSilent(&apiv1.AttestExitRequest{}, "pod-1", "pod-10")
	untilSilent(request, "pod-10")

	s.Acknowledge("exited")
	if grounds := s.Certificate("exited").Grounds; len(grounds) != 1 || grounds[0].Outcome != "unknown" ||
		grounds[0].Count != 2 || grounds[0].Declaration != "finished-within=1ms exit-attested-by=kubernetes" {
		t.Errorf("the certificate has the grounds %v", grounds)
	}
}
