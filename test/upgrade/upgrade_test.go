package upgrade_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
	"github.com/rootfence/rootfence/token"
)

const waitMs = 60_000

// release is one whose data is in testdata.
type release struct {
	name          string
	needsAdoption bool
	// partlyChecked counts those of a root's three old rows whose certificate does not cover all fields.
	partlyChecked uint64
	// statesCover is set if a bundle's index says how its roots were chosen.
	statesCover bool
}

func TestEachReleaseIsTakenOver(t *testing.T) {
	t.Parallel()
	for _, r := range []release{
		{name: "378a15c", needsAdoption: true, partlyChecked: 3},
		{name: "0c5f1f9", needsAdoption: true},
		{name: "6d30ab2", needsAdoption: true},
		{name: "d385cbd3", needsAdoption: true},
		{name: "d3020d9e", needsAdoption: true},
		{name: "879eaaa3", needsAdoption: true, statesCover: true},
		{name: "87737a38", statesCover: true},
	} {
		for _, end := range []string{"stopped", "killed"} {
			t.Run(r.name+"-"+end, func(t *testing.T) { takeOver(t, r, end) })
		}
	}
}

func takeOver(t *testing.T, r release, end string) {
	t.Parallel()
	s := unpackSite(t, r.name+"-"+end)
	if r.needsAdoption {
		for _, node := range s.Names() {
			s.expectRefusal(node, "rootfence adopt --config "+s.SettingsPath(node), "serve")
			must.Get(s.Run("adopt", "--config", s.SettingsPath(node)))
		}
	}
	must.Do(t, s.Start())
	s.repeatExchanges()
	// The second start replays the release's entries and this program's from one log.
	s.restart()
	s.repeatExchanges()

	var certified []string
	for prefix, round := range s.record.Rounds {
		s.verifyOldBundle(prefix+".zip", r)
		s.finishLiveRoot(prefix+"-live", round)
		s.finishPendingRevoke(prefix+"-pending", round)
		s.checkExport(prefix+"-live", 7, r.partlyChecked)
		s.checkExport(prefix+"-pending", 4, r.partlyChecked)
		s.finishRebound(prefix, round)
		s.finishSecondEpoch(prefix+"-again", round)
		certified = append(certified, prefix+"-done", prefix+"-moved", prefix+"-live", prefix+"-pending",
			prefix+"-heir")
	}
	if s.record.BusyToken != "" {
		s.finishBusyRoot()
	}

	// A bundle holds each exported row, old or new, against its certificate's digests.
	s.announcePorts()
	must.Get(s.Run(append([]string{"bundle", "--out", "after.zip"}, certified...)...))
	// These roots are not one incident, so the status is 3, whether or not the map's version has risen.
	said, err := s.Run("verify", "after.zip", "--trust", "trust.json")
	if !strings.Contains(said, fmt.Sprintf("%d of %[1]d quiescent", len(certified))) ||
		!exitedWith3(err) || strings.Contains(said, "NOT checked") {
		t.Errorf("verify says: %s", said)
	}

	envelopes := map[string]string{}
	for _, root := range certified {
		envelopes[root] = s.envelope(root, 1)
		s.checkSurvivors(root)
	}
	s.confirmOldAbandonments()
	s.destroySigningKeys()
	s.suspendAll("")
	s.repeatCertificates()
	for root, envelope := range envelopes {
		if s.envelope(root, 1) != envelope {
			t.Errorf("the certificate of %s changed with a restart", root)
		}
	}
}

func exitedWith3(err error) bool {
	exit, failed := errors.AsType[*exec.ExitError](err)
	return failed && exit.ExitCode() == 3
}

// verifyOldBundle wants a valid bundle, once the fields that version 1 did not sign are gone.
func (s *site) verifyOldBundle(name string, r release) {
	s.t.Helper()
	said, err := s.Run("verify", name, "--trust", "trust.json", "--strip", "signed-"+name)
	// The bundle has two chosen roots, which are not one incident.
	covers := "completeness not stated"
	if r.statesCover {
		covers = "a list chosen by"
	}
	check := func(said string, err error, partly bool) {
		if !exitedWith3(err) || !strings.Contains(said, covers) ||
			!strings.Contains(said, "2 of 2 quiescent") || strings.Contains(said, "NOT checked") != partly {
			s.t.Errorf("verify says: %s (%v)", said, err)
		}
	}
	check(said, err, r.partlyChecked > 0)
	said, err = s.Run("verify", "signed-"+name, "--trust", "trust.json")
	check(said, err, false)
}

// checkExport holds a root's rows, some of which the release recorded, against its certificate.
func (s *site) checkExport(root string, rows, partlyChecked uint64) {
	s.t.Helper()
	var export bytes.Buffer
	for _, row := range s.do(upgrade.AtAuthority("ListAcceptances", upgrade.Epoch(root, 1)))["acceptances"].([]any) {
		if upgrade.Text(row, "service") == upgrade.Jobs && upgrade.Text(row, "result") != "" {
			s.t.Errorf("the export of %s has an upstream's answer: %v", root, row)
		}
		must.Do(s.t, json.NewEncoder(&export).Encode(row))
	}
	trust := must.Get(certificate.ReadTrust(filepath.Join(s.Dir, "trust.json")))
	report, err := certificate.CheckLedger(&export, must.Get(certificate.Verify([]byte(s.envelope(root, 1)), trust)))
	if want := (certificate.LedgerReport{Matched: rows, PartlyChecked: partlyChecked}); report != want {
		s.t.Errorf("the export of %s gives %+v, %v; want %+v", root, report, err, want)
	}
}

// destroySigningKeys waits until no certificate needs a key, and restarts the nodes with other ones.
func (s *site) destroySigningKeys() {
	must.Do(s.t, upgrade.Eventually(func() error {
		health := s.do(upgrade.Health())
		for _, group := range health["groups"].([]any) {
			needed, _ := upgrade.Find(group, "signingKeysNeeded").([]any)
			known := upgrade.Find(group, "signingKeysKnown") == true
			if upgrade.Text(group, "kind") == "authority" && (len(needed) > 0 || !known) {
				return fmt.Errorf("signatures are missing in %v", group)
			}
		}
		return nil
	}))
	for _, node := range s.File.Nodes {
		path := filepath.Join(filepath.Dir(s.SettingsPath(node.Name)), "keys.json")
		var keys config.Keys
		readJSON(s.t, path, &keys)
		keys.Revision++ // A node refuses other keys under the revision that it has run with.
		for owner := range keys.Signing {
			keys.Signing[owner] = config.SecretList{Active: 9, Keys: map[uint16][]byte{9: make([]byte, 32)}}
		}
		must.Do(s.t, os.WriteFile(path, must.Get(json.Marshal(keys)), 0o600))
	}
	s.restart()
}

// repeatCertificates asks again for the certificates that the release made final.
func (s *site) repeatCertificates() {
	finals := 0
	for _, exchange := range s.record.Exchanges {
		if exchange.Call.Method == "Authority/GetCertificate" && exchange.Answer.Reply["final"] == true {
			finals++
			if s.do(exchange.Call)["envelope"] != exchange.Answer.Reply["envelope"] {
				s.t.Errorf("the release's certificate for %v has changed", exchange.Call.Request)
			}
		}
	}
	if finals == 0 {
		s.t.Error("the record has no final certificate")
	}
}

func (s *site) restart() {
	s.Stop(syscall.SIGKILL)
	must.Do(s.t, s.Start())
}

func (s *site) repeatExchanges() {
	if len(s.record.Exchanges) == 0 || len(s.record.Rounds) == 0 && s.record.History == nil {
		s.t.Fatal("the record is empty")
	}
	for _, exchange := range s.record.Exchanges {
		var difference string
		// A new leader tells no holder to proceed until it has its view.
		_ = upgrade.Eventually(func() error {
			got := s.expect(exchange.Call, exchange.Answer.Reason)
			difference = missing(exchange.Call.Method, exchange.Answer.Reply, got)
			if difference == "proceed.was true, and is false" {
				return errors.New(difference)
			}
			return nil
		})
		if difference != "" {
			s.t.Errorf("%s %v: %s", exchange.Call.Method, exchange.Call.Request, difference)
		}
	}
}

// missing describes the first part of an old reply that a new one lacks. The new one may have more fields.
func missing(method string, old, now any) string {
	switch old := old.(type) {
	case upgrade.Object:
		for name, value := range old {
			if mayChange(method, old, name) {
				continue
			}
			if difference := missing(method, value, upgrade.Find(now, name)); difference != "" {
				return name + "." + difference
			}
		}
	case []any:
		if list, _ := now.([]any); len(list) != len(old) {
			return fmt.Sprintf("was %v, and is %v", old, now)
		}
		for i, value := range old {
			if difference := missing(method, value, upgrade.Find(now, i)); difference != "" {
				return fmt.Sprint(i, ".", difference)
			}
		}
	default:
		if old != now {
			return fmt.Sprintf("was %v, and is %v", old, now)
		}
	}
	return ""
}

// mayChange excuses a permit's age and silence, and an outside service's answer in an export.
// Replays still check that answer.
func mayChange(method string, object upgrade.Object, field string) bool {
	exportedAnswer := method == "Authority/ListAcceptances" && field == "result" && object["service"] == upgrade.Jobs
	return field == "ageMs" || field == "silenceMs" || field == "overdue" || exportedAnswer
}

func (s *site) expect(call upgrade.Call, reason string) upgrade.Object {
	s.t.Helper()
	answer, err := s.Ask(call)
	if err != nil || answer.Reason != reason {
		s.t.Fatalf("%s %v got %+v, %v; want the reason %q", call.Method, call.Request, answer, err, reason)
	}
	return answer.Reply
}

func (s *site) do(call upgrade.Call) upgrade.Object {
	s.t.Helper()
	return s.expect(call, "")
}

// pay checks the balance, and so the service's own state, and returns the epoch's root that the effect used.
func (s *site) pay(token, key string, cents, balance int) (root string) {
	s.t.Helper()
	receipt := s.do(upgrade.Pay(token, key, cents))["receipt"]
	got := must.Get(base64.StdEncoding.DecodeString(upgrade.Text(receipt, "result")))
	if string(got) != fmt.Sprint(balance) {
		s.t.Errorf("the payment %s left the balance %q, and not %d", key, got, balance)
	}
	return upgrade.Text(receipt, "root")
}

func (s *site) envelope(root string, epoch int) string {
	return upgrade.Text(s.do(upgrade.AtAuthority("GetCertificate", upgrade.Epoch(root, epoch))), "envelope")
}

// checkSurvivors holds that a status counts what the certificate does, also from the release's evidence.
func (s *site) checkSurvivors(root string) {
	trust := must.Get(certificate.ReadTrust(filepath.Join(s.Dir, "trust.json")))
	counts := must.Get(certificate.Verify([]byte(s.envelope(root, 1)), trust)).Counts
	status := s.do(upgrade.AtAuthority("GetRevocation", upgrade.Epoch(root, 1)))
	got := fmt.Sprint(status["rebound"], status["indeterminate"])
	want := fmt.Sprint(counts.Rebound, counts.Indeterminate)
	if got != want {
		s.t.Errorf("the rebound and indeterminate carriers of %s are %s, and in its certificate %s", root, got, want)
	}
}

// certify revokes an epoch, and compares its certificate's counts of effects with those wanted, in
// the manifest's order.
func (s *site) certify(root string, epoch int, accepted ...uint64) {
	s.t.Helper()
	s.do(upgrade.Revoke(root, epoch, waitMs))
	trust := must.Get(certificate.ReadTrust(filepath.Join(s.Dir, "trust.json")))
	c, err := certificate.Verify([]byte(s.envelope(root, epoch)), trust)
	must.Do(s.t, err)
	var got []uint64
	for _, carrier := range c.Carriers {
		got = append(got, carrier.Accepted)
	}
	if !c.Final || c.Verdict != certificate.VerdictQuiescent || !slices.Equal(got, accepted) {
		s.t.Errorf("the certificate of %s is final: %t, %s, and counts %v; want %v",
			root, c.Final, c.Verdict, got, accepted)
	}
}

// finishLiveRoot gives one root, and one carrier, rows from before and after the upgrade at both services.
func (s *site) finishLiveRoot(root string, round upgrade.Round) {
	s.pay(round.Worker, "new", 1, 71)
	check := upgrade.Call{To: upgrade.Jobs, Method: "Sink/CheckPermit", Request: upgrade.Object{"permit": round.Permit}}
	// A new leader tells no holder to proceed until it has its view.
	must.Do(s.t, upgrade.Eventually(func() error {
		answer := s.do(check)
		if answer["fenced"] == true {
			s.t.Fatalf("the open permit of %s is fenced", root)
		}
		if answer["proceed"] != true {
			return fmt.Errorf("the open permit of %s may not proceed", root)
		}
		return nil
	}))
	s.do(upgrade.Settle(round.Permit, "committed"))
	s.do(upgrade.Settle(upgrade.Text(s.do(upgrade.Admit(round.Worker, "new", "first")), "permit"), "committed"))
	newcomer := upgrade.Text(s.do(upgrade.Spawn(round.RootToken, "newcomer")), "carriers", 0, "token")
	s.pay(newcomer, "new", 1, 72)
	s.certify(root, 1, 6, 1)
	s.expect(upgrade.Pay(round.Worker, "too late", 1), "REVOKED")
}

func (s *site) finishPendingRevoke(root string, round upgrade.Round) {
	s.expect(upgrade.Revoke(root, 1, 1), "PENDING")
	s.do(upgrade.Settle(round.HeldPermit, "committed"))
	s.certify(root, 1, 4)
}

func (s *site) finishRebound(prefix string, round upgrade.Round) {
	if root := s.pay(round.Rebound, "new", 1, 11); root != prefix+"-heir" {
		s.t.Errorf("the rebound carrier acted under %s", root)
	}
	s.certify(prefix+"-heir", 1, 1, 2)
	s.expect(upgrade.Pay(round.Rebound, "too late", 1), "REVOKED")
}

func (s *site) finishSecondEpoch(root string, round upgrade.Round) {
	s.pay(round.Returned, "new", 1, 201)
	s.certify(root, 2, 2)
	reauthorize := upgrade.AtAuthority("Reauthorize", upgrade.Object{"root": root, "afterEpoch": 2})
	reauthorize.Key = round.IssuerKey
	spawned := s.do(upgrade.Spawn(upgrade.Text(s.do(reauthorize), "token"), "worker"))
	worker := upgrade.Text(spawned, "carriers", 0, "token")
	if must.Get(token.Parse(worker)).ScopedKeys != must.Get(token.Parse(round.Returned)).ScopedKeys {
		s.t.Errorf("a new epoch of %s has other upstream keys than the release sent", root)
	}
	s.pay(worker, "new", 1, 202)
	s.certify(root, 3, 1)
}

// finishBusyRoot sends every key again. Each has then happened once, whether or not the kill lost its answer.
func (s *site) finishBusyRoot() {
	for _, key := range s.record.BusyKeys {
		s.do(upgrade.Pay(s.record.BusyToken, key, 1))
	}
	total := len(s.record.BusyKeys) + 1
	s.pay(s.record.BusyToken, "new", 1, total)
	s.certify("busy", 1, uint64(total))
}
