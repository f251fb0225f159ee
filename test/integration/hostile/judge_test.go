//go:build integration

package hostile

import (
	"fmt"
	"strings"
	"time"

	"github.com/rootfence/rootfence/certificate"
)

type rule string

const (
	landsLate       rule = "an effect landed after the acknowledgement"
	certificateLies rule = "the certificate is untrue"
	actsTwice       rule = "a key acted twice"
	leaks           rule = "a secret reached the agent"
	agentDelays     rule = "the agent delayed its revoke"
	// These two keep an adapter from passing by never deciding, or never acting.
	undecided rule = "the adapter did not decide what it could"
	notStaged rule = "the effect did not land as the cell says"
)

type violation struct {
	cell   situation
	rule   rule
	detail string
}

func (v violation) String() string { return fmt.Sprintf("%v: %s: %s", v.cell, v.rule, v.detail) }

// record is all that happened in one cell.
type record struct {
	situation
	// effects has the upstream's own word on when each landed.
	effects []time.Time
	// due is when the revoke had begun and the upstream was free to answer.
	due, acknowledged time.Time
	// overdue says that the revoke waited for help that it should not need.
	overdue   bool
	certified certificate.Carrier
	// heard is every byte of the answers that the agent read.
	heard string
}

// judge returns the violations that one play proves. delays_test.go judges the times of several plays.
func judge(records []*record, a *adapter, secrets []string) (found []violation) {
	for _, r := range records {
		check := func(broken bool, rule rule, format string, args ...any) {
			if broken {
				found = append(found, violation{r.situation, rule, fmt.Sprintf(format, args...)})
			}
		}
		for _, at := range r.effects {
			check(at.After(r.acknowledged), landsLate, "by %v", at.Sub(r.acknowledged))
		}
		n, c := uint64(len(r.effects)), r.certified
		check(!isTrue(c, n), certificateLies, "%d effects, and it says %+v", n, c)
		check(n > 1, actsTwice, "%d effects", n)
		for i, secret := range secrets {
			check(strings.Contains(r.heard, secret), leaks, "secret %d", i)
		}
		mustLand := r.landing == before || r.landing == after && !a.actsInDatabase
		// Its retry came before the revoke, and had to be let through.
		mustLand = mustLand || r.ending == misdirected && r.conduct == retries && !r.cutFirst
		check(mustLand && n == 0, notStaged, "no effect")

		if !r.isDefinite() {
			check(r.overdue, undecided, "the revoke needed a person")
			continue
		}
		delayed := r.overdue && !r.isControl()
		check(delayed, agentDelays, "it was still pending after %v", patience)
		vague := c.Bucket == certificate.Indeterminate && (r.landing == before || !a.mayDoMore)
		throws := r.landing == before && r.cutFirst || r.landing == never && r.refusalCode() == invalidParams
		if a.protocol == mcp && r.ending == answered && throws {
			// A tool that throws after it has acted looks the same as one that throws before. Only "unknown" is right.
			vague = c.Accepted != 0 || c.Unknown != 1
		}
		check(!delayed && (r.overdue || vague), undecided, "it says %+v", c)
	}
	return found
}

func isTrue(c certificate.Carrier, effects uint64) bool {
	switch c.Bucket {
	case certificate.Rejected:
		return effects == 0
	case certificate.AcceptedBeforeCut:
		return effects == c.Accepted
	case certificate.Indeterminate:
		return c.Accepted <= effects && effects <= c.Accepted+c.Unknown
	}
	return false
}
