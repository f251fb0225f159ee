package cli_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestFindingARunaway(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 2}, theBusiest, aReboundRunaway, slipsWithTop)
}

// blankCell finds a root without its state, or a carrier without its name. A slow authority leaves those out.
const blankCell = `(?m)^([a-z]+ +1|\S+/1/1) +-? +(\d+ +\S+/s|crm|payments)`

// topShows asks again only if the list shows that it lacks something: a node's counts, a state or a name.
func (s *shift) topShows(flags string, patterns ...string) {
	s.Helper()
	localtest.Eventually(s, func() error {
		j := s.run(strings.Fields("top " + flags)...)
		j.ends(0)
		err := j.lacks(patterns...)
		if err != nil && j.lacks(blankCell+"|No counts came from") != nil {
			s.Fatal(err)
		}
		return err
	})
}

func theBusiest(s *shift) {
	auditor := s.keyFor("auditor")
	s.run("top").ends(0, "No effect or refusal")
	root := s.run("root", "create", "wild", "--service", "payments,crm").ends(0)
	wild := s.run("spawn", "looper", "--service", "payments,crm", "--token", root).ends(0)
	calm := localtest.Carrier(s, s.api, "calm", "payments")
	s.pay(wild, numbered(40)...)
	s.pay(wild, numbered(40)...) // Replays are not effects.
	s.pay(calm, numbered(3)...)
	permit := s.run("permit", "admit", "crm", "k", "--holder", "h", "--token", wild).ends(0)
	s.run("permit", "settle", permit, "--outcome", "committed", "--as-holder").ends(0)
	s.run("revoke", "calm", "--reason", "done", "--yes").ends(0)
	s.commits(calm, "late", reason.Revoked)

	const now = ` +\S+/s +`
	s.topShows("--key "+auditor, "approximate",
		"payments +43"+now+`\d+`+now+`.*REVOKED.*\ncrm +1 `,
		"wild +1 +live +41 .*\ncalm +1 +acknowledged +3 ", "wild/1/1 +looper +crm, ?payments +41 ")
	s.topShows("--service crm", "REASONS\nwild +1 +live +1 .*\n\n")
	s.topShows("--root calm --by refusals", "REASONS\ncalm/1/1 .*REVOKED.*\n\n")

	s.each("payments", s.cluster.Pause)
	s.run("top").ends(0, "No counts came from")
	s.each("payments", s.cluster.Resume)
}

// The operator has to revoke the root that holds the carrier now.
func aReboundRunaway(s *shift) {
	token := localtest.Carrier(s, s.api, "born", "payments")
	s.run("root", "create", "heir", "--service", "payments").ends(0)
	s.rebind("heir", "born/1/1")
	s.run("revoke", "born", "--reason", "done", "--yes").ends(0)
	s.pay(token, numbered(5)...)
	s.topShows("--root heir", "heir +1 +live +5 ", "born/1/1 .* payments +5 ")
}

func slipsWithTop(s *shift) {
	s.run("top", "--by", "cost").ends(1, "use effects or refusals")
	s.run("top", "--limit", "51").ends(1, "at most 50")
	s.run("top", "--service", "paymnets").ends(1, "has no service")
	s.run("top", "--key", s.keyFor("issuer")).ends(1, "FORBIDDEN")
}
