package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
)

// stopReport ends every command that stops agents, or says how far that has come. It is also the output of --json.
type stopReport struct {
	stopreport.Counts
	Summary  string                    `json:"summary"`
	Findings []string                  `json:"findings,omitempty"`
	Next     messages[*apiv1.NextStep] `json:"next,omitempty"`

	Revocations  messages[*apiv1.Revocation]    `json:"revocations"`
	Shared       messages[*apiv1.SharedCarrier] `json:"shared,omitempty"`
	Certificates []*incident.Saved              `json:"certificates,omitempty"`
	// Blocked has the labels that the command has blocked.
	Blocked map[string]string `json:"blocked,omitempty"`
	// LeftOut has the live epochs that match, and that began after the set was confirmed.
	LeftOut messages[*apiv1.Revocation] `json:"leftOut,omitempty"`
	// Unreached names the shards that never answered. Their roots are not stopped, and are not in the counts.
	Unreached []string `json:"unreached,omitempty"`

	known stopreport.Report
	dir   string
	// shown has the lines that the reader has seen already.
	shown map[string]bool
	// reason is the one that this command gave, if it revokes.
	reason string
}

// report asks the cluster who holds the set's shared carriers now.
func (f *clusterFlags) report(ctx context.Context, set incident.Epochs) *stopReport {
	return f.reportOf(incident.Report(ctx, f.connected, set))
}

func (f *clusterFlags) reportOf(known stopreport.Report) *stopReport {
	return &stopReport{
		Counts: known.Counts(), Summary: known.Summary(), Findings: known.Findings(), Next: known.NextSteps(f.cluster),
		Revocations: known.Epochs, Shared: known.Shared, known: known,
	}
}

func (r *stopReport) set() incident.Epochs { return r.known.Epochs }

// checkList fails if the list, which may be nil, stands for more than the report shows to have stopped.
func (r *stopReport) checkList(ctx context.Context, c *client.Client, list *incident.List) error {
	goesOn, mayLand := list.CheckStopped(r.known)
	unknown, earlier := list.CheckEarlier(ctx, c, r.set())
	if mayLand = errors.Join(mayLand, earlier); mayLand != nil {
		mayLand = ExitError{exitNotAcknowledged, mayLand}
	}
	return errors.Join(mayLand, goesOn, unknown)
}

func (r *stopReport) writeText(w io.Writer) error {
	if len(r.Revocations) > 0 {
		say(w, "%s.", r.Summary)
	}
	waits := r.known.Waits()
	for _, line := range slices.Concat(r.Findings, r.earlierLines()) {
		if !r.shown[line] || !slices.Contains(waits, line) {
			say(w, "  %s", line)
		}
	}
	if r.Blocked != nil {
		say(w, "Blocked %s, until `rootfence unblock`.", selector.Spell(r.Blocked))
	}
	if r.dir != "" {
		writeSaved(w, r.dir, r.Certificates)
	}
	for _, epoch := range r.LeftOut {
		say(w, "Left live, since it began after the set was confirmed: %s", incident.Name(epoch))
	}
	if len(r.LeftOut) > 0 {
		say(w, "To revoke those too, add --afresh.")
	}
	r.writeAdvice(w)
	return nil
}

func (r *stopReport) writeAdvice(w io.Writer) {
	for _, step := range r.Next {
		say(w, "%s:", step.Purpose)
		for _, command := range step.Commands {
			say(w, "  %s", command)
		}
	}
}

// earlierLines names the epochs that another revoke cut first, since only the first reason is kept.
func (r *stopReport) earlierLines() []string {
	return stopreport.Grouped(r.set(), func(epoch *apiv1.Revocation) string {
		if r.reason == "" || epoch.RevokedBy == "" || epoch.Reason == r.reason {
			return ""
		}
		return fmt.Sprintf("already revoked by %s for %q, so your reason is not recorded", epoch.RevokedBy,
			epoch.Reason)
	})
}
