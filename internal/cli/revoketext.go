package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

const (
	// previewRows is how many epochs a preview shows. The totals are of all.
	previewRows = 20
	// progressWaits is how many waits one round of progress names. The last report names all.
	progressWaits = 20
	// progressSilence is the longest that a revoke waits without a word.
	progressSilence = 10 * time.Second
)

func writePreview(w io.Writer, plan *incident.Plan, rows int) error {
	set := plan.Epochs
	if !plan.ConfirmedAt.IsZero() {
		say(w, "Going on with the set that was confirmed at %s.", timeText(plan.ConfirmedAt.UnixMilli()))
	}
	epochs := newTable(w, "ROOT", "EPOCH", "STATE", "CARRIERS", "SERVICES")
	carriers, services := 0, map[string]bool{}
	for i, r := range set {
		if i < rows {
			epochs.row(r.Root, r.Epoch, r.State, r.Carriers, r.Services)
		}
		carriers += int(r.Carriers)
		for _, service := range r.Services {
			services[service] = true
		}
	}
	err := epochs.flush()
	if len(set) > rows {
		say(w, "and %d more; --dry-run lists them all", len(set)-rows)
	}
	live := len(set.Where(incident.IsLive))
	say(w, "%s (%d live, %d already revoked) with %s, reaching %s.", count(len(set), "root"), live, len(set)-live,
		count(carriers, "carrier"), cmp.Or(strings.Join(slices.Sorted(maps.Keys(services)), ", "), "no service"))
	return err
}

func waitText(w *apiv1.Wait) string {
	return certificate.Wait{Step: w.Step, Service: w.Service, Carrier: w.Carrier, AttemptID: w.AttemptId}.String()
}

// waitLines names each thing that the set waits for: the services first, then every permit and release.
func waitLines(set incident.Epochs) []string {
	fences, others := map[string]int{}, []string{}
	for _, r := range set {
		for _, w := range r.WaitingOn {
			text := waitText(w)
			if w.Step == "fence" {
				fences[fmt.Sprintf("%s (%s)", text, w.Group)]++
			} else {
				others = append(others, fmt.Sprintf("%s waits for %s", incident.Name(r), text))
			}
		}
	}
	var lines []string
	for _, fence := range slices.Sorted(maps.Keys(fences)) {
		lines = append(lines, fmt.Sprintf("%s waiting for %s", count(fences[fence], "root"), fence))
	}
	return append(lines, others...)
}

// progress writes whole lines, so that it reads the same on a terminal and in a log.
type progress struct {
	out           io.Writer
	began, saidAt time.Time
	said          []string
}

func newProgress(out io.Writer) *progress { return &progress{out: out, began: time.Now()} }

func (p *progress) report(set incident.Epochs) {
	lines := append([]string{newRevokeReport(set).tally()}, waitLines(set)...)
	if slices.Equal(lines, p.said) && time.Since(p.saidAt) < progressSilence {
		return
	}
	p.said, p.saidAt = lines, time.Now()
	say(p.out, "%6.2fs  %s", time.Since(p.began).Seconds(), lines[0])
	for i, line := range lines[1:] {
		if i == progressWaits {
			say(p.out, "         and %d more", len(lines)-1-i)
			break
		}
		say(p.out, "         %s", line)
	}
}

// revokeReport is the state of a set of epochs, and the output of --json.
type revokeReport struct {
	Acknowledged int                         `json:"acknowledged"`
	Forced       int                         `json:"forced"`
	Pending      int                         `json:"pending"`
	Live         int                         `json:"live"`
	Revocations  messages[*apiv1.Revocation] `json:"revocations"`
	Certificates []*incident.Saved           `json:"certificates,omitempty"`
	// LeftOut has the live epochs that match, and that began after the set was confirmed.
	LeftOut messages[*apiv1.Revocation] `json:"leftOut,omitempty"`

	set incident.Epochs
	dir string
}

func newRevokeReport(set incident.Epochs) *revokeReport {
	report := &revokeReport{set: set, Revocations: messages[*apiv1.Revocation](set)}
	for _, r := range set {
		switch {
		case r.Acknowledged:
			report.Acknowledged++
		case r.Forced:
			report.Forced++
		case incident.IsLive(r):
			report.Live++
		default:
			report.Pending++
		}
	}
	return report
}

func (r *revokeReport) tally() string {
	text := fmt.Sprintf("%d of %d acknowledged", r.Acknowledged, len(r.set))
	add := func(n int, state string) {
		if n > 0 {
			text += fmt.Sprintf(", %d %s", n, state)
		}
	}
	add(r.Pending, "cut and pending")
	add(r.Forced, "forced")
	add(r.Live, "not known to be cut")
	return text
}

func (r *revokeReport) writeText(w io.Writer) error {
	say(w, "%s.", r.tally())
	for _, line := range waitLines(r.set) {
		say(w, "  %s", line)
	}
	for _, epoch := range r.set {
		if epoch.Forced {
			say(w, "  %s is forced: an operator abandoned a permit, which may still land", incident.Name(epoch))
		}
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
	return nil
}

// writeSaved sums certificates up, and names those under which something may still act or is unknown.
func writeSaved(w io.Writer, dir string, saved []*incident.Saved) {
	var carriers certificate.Counts
	provisional := 0
	for _, s := range saved {
		if carriers.Add(s.Counts); !s.Final {
			provisional++
		}
	}
	say(w, "%s, verified, in %s.", count(len(saved)-provisional, "final certificate"), dir)
	if provisional > 0 {
		say(w, "Also wrote %s, as *.provisional.json: not proof of a stop.", count(provisional, "provisional certificate"))
	}
	say(w, "Carriers: %s.", carriers)
	for _, s := range saved {
		if s.Verdict == certificate.VerdictIndeterminate || s.Counts.Rebound > 0 {
			say(w, "  look at %s/%d (%s): %s", s.Root, s.Epoch, s.Counts, s.File)
		}
	}
}

// conclude gives a revoke its exit status and its next step.
func (r *revokeReport) conclude(plan *incident.Plan, failure error) error {
	const again = "run the same command to go on with the same epochs"
	switch {
	case r.Live > 0:
		return fmt.Errorf("%w\n%s may still be live (%s); %s", cmp.Or(failure, errors.New("the cut is not confirmed")),
			count(r.Live, "root"), r.set.Where(incident.IsLive).Some(), again)
	case failure != nil && (r.Pending == 0 || !errors.Is(failure, errInterrupted)):
		return fmt.Errorf("%w\nevery root is cut; %s", failure, again)
	case len(r.LeftOut) > 0 && !plan.Resumes:
		return fmt.Errorf("an earlier run fixed this command's epochs, so newer ones are still live (%s); add --afresh to revoke them", plan.LeftOut.Some())
	case r.Pending > 0:
		return ExitError{exitNotAcknowledged, fmt.Errorf("%s cut and not yet acknowledged; the revoke goes on in the cluster, so %s", count(r.Pending, "root"), again)}
	case r.Forced > 0:
		return ExitError{exitNotAcknowledged, fmt.Errorf("%s forced, and so not acknowledged; see the indeterminate carriers in the certificates", count(r.Forced, "root"))}
	}
	return nil
}
