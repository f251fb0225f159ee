package cli_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestABundleSaysWhetherItIsWhole(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 3},
		aPartOfAnIncident, aPeriod, aPendingEpoch, selectionsThatAreRefused)
}

func (s *shift) incidentID(why string) string {
	s.Helper()
	var found struct{ ID string }
	s.decode(s.run("incident", "list", "--contains", why, "--json").ends(0), &found)
	return found.ID
}

func aPartOfAnIncident(s *shift) {
	s.roots("a", "b", "c")
	s.run("revoke", "a", "b", "c", "--reason", "INC-7", "--yes").ends(0)
	s.run("bundle", "a", "b", "--out", "part.zip").ends(0, "a list chosen by operator")
	s.verify("part.zip").ends(3, "a list chosen by operator", "2 of 2 quiescent")
	s.verify("part.zip", "--json").ends(3, `"completeness": "chosen"`)

	const whole = `every epoch that operator revoked for "INC-7" .* as of 2`
	s.run("bundle", "c", "a", "b", "--out", "named.zip").ends(0)
	s.verify("named.zip").ends(0, whole, "3 of 3 quiescent")
	s.run("bundle", "--incident-id", s.incidentID("INC-7"), "--incident", "INC-8", "--out", "whole.zip").ends(0)
	s.verify("whole.zip").ends(0, whole, "3 of 3 quiescent", `title +"INC-8", in the words of operator`)

	made := must.Get(s.api.GetBundle(s.Context(), &apiv1.SignIndexRequest{IncidentId: s.incidentID("INC-7")})).Bundle
	bundle := must.Get(certificate.VerifyBundle(
		bytes.NewReader(made), int64(len(made)), must.Get(certificate.ReadTrust(s.cluster.File.TrustFile))))
	var events uint64
	for _, shard := range bundle.Index.Selection.Shards {
		events += shard.Events
	}
	// Each root was created and revoked.
	if len(bundle.Summaries) != 3 || len(bundle.Index.Selection.Shards) != 3 || events != 6 {
		s.Errorf("the index is %+v, of %+v", bundle.Index, bundle.Index.Selection)
	}
}

// nextMillisecond returns a time that is after all earlier cuts, and before all later ones.
func nextMillisecond() string {
	at := time.Now().Truncate(time.Millisecond).Add(time.Millisecond)
	time.Sleep(time.Until(at))
	return at.Format(time.RFC3339Nano)
}

func aPeriod(s *shift) {
	// Every epoch of one root is on one shard, whose log has these cuts as one run.
	revoke := func(after string) {
		s.run("root", "reauthorize", "p", "--after-epoch", after).ends(0)
		s.run("revoke", "p", "--reason", "same", "--yes").ends(0)
	}
	s.roots("p", "other")
	s.run("revoke", "p", "--reason", "same", "--yes").ends(0)
	since := nextMillisecond()
	s.run("bundle", "--since", since, "--out", "none.zip").ends(0, "0 of 0 quiescent")
	revoke("1")
	s.run("revoke", "other", "--reason", "another", "--yes").ends(0)
	s.run("root", "finish", "--token", s.run("root", "create", "done", "--service", "payments").ends(0)).ends(0)
	until := nextMillisecond()
	revoke("2")
	s.run("bundle", "--since", since, "--until", until, "--out", "period.zip").ends(0)
	// The period has a part of the incident "same", and must not pass for it.
	s.run("bundle", "--since", since, "--until", until, "--incident", "same", "--out", "titled.zip").ends(0)
	if said := s.verify("titled.zip").ends(0, `title +"same", in the words of`); strings.Contains(said, "incident") {
		s.Errorf("a period is shown as an incident: %s", said)
	}
	s.verify("period.zip", "--tree").
		ends(0, "every epoch that a key or a provider revoked from", "2 of 2 quiescent", "p/2", "other/1")
}

func aPendingEpoch(s *shift) {
	s.roots("ended")
	permit := s.permit("stuck")
	s.run("revoke", "ended", "--reason", "INC-9", "--yes").ends(0)
	s.run("revoke", "stuck", "--reason", "INC-9", "--yes", "--wait", "1ms").ends(3)
	bundle := []string{"bundle", "--incident-id", s.incidentID("INC-9"), "--out", "b.zip"}
	s.run(bundle...).ends(3, "pending +stuck/1")
	s.verify("b.zip").ends(3, "pending +stuck/1", "1 of 2 quiescent")
	s.verify("b.zip", "--json").ends(3, `"quiescent": false`, `"completeness": "pending"`)
	s.run("permit", "settle", permit, "--outcome", "failed", "--as-holder").ends(0)
	s.run("revoke", "stuck", "--reason", "INC-9", "--yes").ends(0)
	s.run(bundle...).ends(0, "2 of 2 quiescent")
}

func selectionsThatAreRefused(s *shift) {
	s.run("bundle", "a", "--since", "1h", "--out", "b.zip").ends(1, "name no roots")
	s.run("bundle", "a", "--incident-id", s.incidentID("INC-7"), "--out", "b.zip").ends(1, "in one way")
	s.run("bundle", "--since", "1h", "--until", "2h", "--out", "b.zip").ends(1, "must begin before")
	limited := s.run("key", "create", "limited", "--role", "revoker:operator").ends(0)
	s.run("bundle", "--since", "1h", "--out", "b.zip", "--key", limited).ends(1, "FORBIDDEN")
	s.files("*.zip", 0)
	s.run("bundle", "a", "b", "c", "--out", "b.zip", "--key", limited).ends(0, "a list chosen by limited")
	_, err := s.api.SignIndex(s.Context(), &apiv1.SignIndexRequest{IncidentId: s.incidentID("INC-7"), SinceMs: 1})
	if !errors.Is(err, reason.Invalid) {
		s.Errorf("an incident and a period get %v", err)
	}
}

func TestABundleNamesWhatARestoreMayHaveLost(t *testing.T) {
	s := startSite(t, payments())
	s.pay("kept", "payments", 1)
	s.exits(0, "revoke kept --reason x --yes")
	s.awaitCertificate()
	s.copyArchive("backup")
	s.pay("lost", "payments", 1)
	s.exits(0, "revoke lost --reason x --yes")
	s.lose()
	s.archive = filepath.Join(s.d.dir, "backup")
	s.restore(s.trust)

	s.exits(3, "bundle --since 1h --out b.zip", "1 of 1 quiescent", "which a restore may have lost")
	s.exits(0, "bundle --since 48h --until 24h --out before.zip", "0 of 0 quiescent")
	s.exits(0, "bundle --out after.zip --since "+nextMillisecond(), "0 of 0 quiescent")
}
