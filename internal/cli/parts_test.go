package cli_test

import (
	"errors"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

// stopInParts stops a rebound agent while its child has a call open under the new root. It returns that call, and the
// part under the birth root once that has drained. The reason is the birth root's name.
func (s *shift) stopInParts(birth, other string, meanwhile func()) (call *apiv1.AdmitResponse, part string) {
	s.Helper()
	agent := s.child(s.labelled(birth, "in=parts"), "agent")
	s.labelled(other, "in=parts")
	s.rebind(other, birth+"/1/1")
	call = s.admit(s.child(agent, "payer"), "k")
	meanwhile()
	localtest.Eventually(s, func() error {
		request := &apiv1.RevokeCarrierRequest{Carrier: birth + "/1/1", Reason: birth, WaitMs: new(uint32(100))}
		_, err := s.api.RevokeCarrier(s.Context(), request)
		s.want(err, reason.Pending)
		first := reason.ToProto(err).Revocations[0]
		if part = first.Root; first.Acknowledged {
			s.Fatalf("a part is acknowledged while a call is open: %v", first)
		} else if !first.Drained {
			return errors.New("the first part has not drained")
		}
		return nil
	})
	return call, part
}

func (s *shift) stateOfPart(part, want string) {
	s.Helper()
	state, err := s.api.GetRevocation(s.Context(), &apiv1.RootEpoch{Root: part, Epoch: 1})
	if s.must(err); state.State != want || state.Acknowledged != (want == "acknowledged") || !state.Stop.Part {
		s.Fatalf("the part is %v, and should be %s", state, want)
	}
}

func aStopInParts(s *shift) {
	call, part := s.stopInParts("parted", "parted too", func() {})
	incident := s.incidentID("parted")
	s.stateOfPart(part, "drained")
	s.run("revocation", part).ends(3, "0 of 1 acknowledged", "land under another root", "--carrier=parted/1/1")
	s.run("revoke", part, "--reason", "parted", "--yes", "--wait", "0s").ends(3)
	s.run("incident", "show", incident).ends(3, "0 of 2 acknowledged")
	s.run("certificate", part, "--out", "part").ends(3)
	alone := s.files("part/*.dsse.json", 1)[0]
	s.verify(alone).ends(3, "verdict +part", "other roots, which this does NOT cover")
	s.run("bundle", "--incident-id", incident, "--out", "early.zip").ends(3, "0 of 2 quiescent")

	s.run("permit", "settle", call.Permit, "--outcome", "committed", "--note", "seen").ends(0)
	s.run("revoke", part, "--reason", "parted", "--yes", "--out", "late").ends(0, "1 of 1 acknowledged")
	s.stateOfPart(part, "acknowledged")
	s.run("incident", "show", incident).ends(0, "2 of 2 acknowledged")
	s.verify(alone).ends(3, "verdict +part")
	s.run("bundle", "--incident-id", incident, "--out", "whole.zip").ends(0)
	s.verify("whole.zip").ends(0, "2 of 2 quiescent")
}

func aStopWithAForcedPart(s *shift) {
	call, part := s.stopInParts("forcing", "forcing too", func() {})
	s.run("permit", "abandon", call.Permit, "--note", "nobody knows", "--yes").ends(0)
	s.run("revoke", part, "--reason", "forcing", "--yes").ends(3, "is forced: a call may still land under another root")
	s.stateOfPart(part, "forced")
}

// The incident has only the birth root's part, since another incident had cut the other root.
func aPartBesideAnEarlierRevoke(s *shift) {
	call, _ := s.stopInParts("lone", "earlier", func() {
		s.run("revoke", "earlier", "--reason", "another matter", "--yes", "--wait", "0s").ends(3)
	})
	incident := s.incidentID("lone")
	s.run("incident", "show", incident).ends(3, "0 of 1 acknowledged")
	s.run("bundle", "--incident-id", incident, "--out", "lone.zip").ends(3)
	s.verify("lone.zip").ends(3, "0 of 1 quiescent")

	s.run("permit", "settle", call.Permit, "--outcome", "committed", "--note", "seen").ends(0)
	s.persist(0, "1 of 1 acknowledged", "incident", "show", incident)
	s.run("bundle", "--incident-id", incident, "--out", "ended.zip").ends(0)
	s.verify("ended.zip").ends(0, "1 of 1 quiescent")
}

// Both roots were cut before each stop, so its incident has only the one that has finished.
func aStopWithNoPart(s *shift) {
	for _, c := range []struct {
		name          string
		birthFinishes bool
		end           []string
		status        int
		shown         string
	}{
		{"settled", true, []string{"settle", "--outcome", "committed"}, 0, "1 of 1 acknowledged"},
		{"abandoned", false, []string{"abandon", "--yes"}, 3, "1 of 2 acknowledged.*forced"},
	} {
		birth, other, why := c.name+"-birth", c.name+"-other", "no part is "+c.name
		run := s.labelled(birth, "in=parts")
		agent := s.child(run, "agent")
		payer, finished, revoked := s.child(agent, "at home"), s.labelled(other, "in=parts"), birth
		s.rebind(other, birth+"/1/1")
		if c.birthFinishes {
			payer, finished, revoked = s.child(agent, "elsewhere"), run, other
		}
		call := s.admit(payer, "k")
		_, err := s.api.Finish(s.Context(), &apiv1.FinishRequest{Token: finished})
		s.must(err)
		s.run("revoke", revoked, "--reason", "an earlier matter", "--yes", "--wait", "0s").ends(3)
		_, err = s.api.RevokeCarrier(s.Context(),
			&apiv1.RevokeCarrierRequest{Carrier: birth + "/1/1", Reason: why, WaitMs: new(uint32(0))})
		s.want(err, reason.Pending)
		incident := s.incidentID(why)
		s.persist(3, "1 of 2 acknowledged", "incident", "show", incident)
		s.run("bundle", "--incident-id", incident, "--out", c.name+"-early.zip").ends(3)
		s.verify(c.name+"-early.zip").ends(3, revoked)

		s.run(slices.Concat([]string{"permit"}, c.end, []string{call.Permit, "--note", "seen"})...).ends(0)
		s.persist(c.status, c.shown, "incident", "show", incident)
		s.run("bundle", "--incident-id", incident, "--out", c.name+".zip").ends(c.status)
		s.verify(c.name + ".zip").ends(c.status)
	}
}
