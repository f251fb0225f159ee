package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

const (
	// previewRows is how many epochs a preview shows. The totals are of all.
	previewRows = 20
	// progressWaits is how many new lines one round of progress has.
	progressWaits = 20
	// namedPermits is the most permits that a report takes one by one. More are summed up.
	namedPermits = 3
	// progressSilence is the longest that a revoke waits without a word.
	progressSilence = 10 * time.Second
)

func writePreview(w io.Writer, plan *incident.Plan, rows int) error {
	set := plan.Epochs
	if !plan.ConfirmedAt.IsZero() {
		say(w, "Going on with the set that was confirmed at %s.", timeText(plan.ConfirmedAt.UnixMilli()))
	}
	carriers, shared, services := 0, 0, map[string]bool{}
	for _, r := range set {
		carriers, shared = carriers+int(r.Carriers), shared+int(r.Shared)
		for _, service := range r.Services {
			services[service] = true
		}
	}
	err := writeEpochs(w, set, rows)
	if len(set) > rows {
		say(w, "and %d more; --dry-run lists them all", len(set)-rows)
	}
	live := len(set.Where(incident.IsLive))
	say(w, "%s (%d live, %d already revoked) with %s, reaching %s.",
		count(len(set), "root"), live, len(set)-live, count(carriers, "carrier"),
		cmp.Or(strings.Join(slices.Sorted(maps.Keys(services)), ", "), "no service"))
	for _, line := range unreachedLines(plan.Unreached()) {
		say(w, "Not shown: %s.", line)
	}
	if shared > 0 {
		say(w, "%s will go on if a live root outside this set holds them.", count(shared, "shared carrier"))
	}
	return err
}

func writeEpochs(w io.Writer, set incident.Epochs, rows int) error {
	epochs := newTable(w, "ROOT", "EPOCH", "STATE", "CARRIERS", "SERVICES")
	for _, r := range set[:min(len(set), rows)] {
		epochs.row(r.Root, r.Epoch, revocation.State(r), r.Carriers, r.Services)
	}
	return epochs.flush()
}

func unreachedLines(shards []string) []string {
	if len(shards) == 0 {
		return nil
	}
	return []string{"the roots at " + strings.Join(shards, ", ") + ", from which there is no answer"}
}

func waitText(w *apiv1.Wait) string {
	text := certificate.Wait{Step: w.Step, Service: w.Service, Carrier: w.Carrier, AttemptID: w.AttemptId}.String()
	var facts []string
	add := func(known bool, fact string) {
		if known {
			facts = append(facts, fact)
		}
	}
	add(w.Operation != "", w.Operation)
	add(w.HolderState != "", "its holder is "+w.HolderState)
	add(w.Voidable, "a resolver can decide it")
	add(w.EndsInMs > 0, "it ends by itself within the declared time")
	if len(facts) == 0 {
		return text
	}
	return text + " (" + strings.Join(facts, "; ") + ")"
}

// permitWaits returns the permits that the set is known to wait for.
func permitWaits(set incident.Epochs) (permits []*apiv1.Wait) {
	for _, r := range set {
		for _, w := range r.WaitingOn {
			if w.Step == "permit" {
				permits = append(permits, w)
			}
		}
	}
	return permits
}

// waitLines says what the set waits for: the services first, then the permits and releases.
func waitLines(set incident.Epochs) []string {
	fences, calls, others := map[string]int{}, map[string]int{}, []string{}
	sumUp := len(permitWaits(set)) > namedPermits
	for _, r := range set {
		for _, w := range r.WaitingOn {
			switch {
			case w.Step == "fence":
				fences[fmt.Sprintf("%s (%s)", waitText(w), w.Group)]++
			case w.Step == "permit" && sumUp:
				calls[strings.TrimSuffix(w.Service+": "+w.Operation, ": ")]++
			default:
				others = append(others, fmt.Sprintf("%s waits for %s", incident.Name(r), waitText(w)))
			}
		}
	}
	var lines []string
	for _, fence := range slices.Sorted(maps.Keys(fences)) {
		lines = append(lines, fmt.Sprintf("%s waiting for %s", count(fences[fence], "root"), fence))
	}
	// The commonest come first, since an operation may have an id in its path, and so be each call's own.
	kinds := slices.Sorted(maps.Keys(calls))
	slices.SortStableFunc(kinds, func(a, b string) int { return calls[b] - calls[a] })
	// An epoch's state counts all of its permits, and names only some.
	rest := newRevokeReport(set).OpenPermits
	for _, kind := range kinds[:min(len(kinds), commandsPerStep)] {
		lines = append(lines, fmt.Sprintf("waits for %s at %s", count(calls[kind], "permit"), kind))
		rest -= calls[kind]
	}
	if sumUp && rest > 0 {
		lines = append(lines, "waits for "+count(rest, "other permit"))
	}
	return append(lines, others...)
}

// pendingLines says what is already fenced, and what may still land.
func pendingLines(set incident.Epochs) []string {
	return groupedLines(set.Where(incident.IsPending), revocation.Describe)
}

// groupedLines has one line for all the epochs with the same description.
func groupedLines(set incident.Epochs, describe func(*apiv1.Revocation) string) (lines []string) {
	groups := map[string]incident.Epochs{}
	for _, r := range set {
		text := describe(r)
		groups[text] = append(groups[text], r)
	}
	for _, text := range slices.Sorted(maps.Keys(groups)) {
		lines = append(lines, groups[text].Some()+": "+text)
	}
	return lines
}

// progress writes whole lines, so that it reads the same on a terminal and in a log. It repeats only the tally.
type progress struct {
	out           io.Writer
	began, saidAt time.Time
	tally         string
	said          map[string]bool
}

func newProgress(out io.Writer) *progress {
	return &progress{out: out, began: time.Now(), said: map[string]bool{}}
}

func (p *progress) report(set incident.Epochs, unreached []string) {
	tally, lines := newRevokeReport(set).tally(), slices.Concat(waitLines(set), pendingLines(set))
	for _, line := range unreachedLines(unreached) {
		lines = slices.Insert(lines, 0, "not cut yet: "+line)
	}
	var news []string
	for i, line := range lines {
		// A new tally comes with the first thing that it still waits for.
		if !p.said[line] || i == 0 && tally != p.tally {
			news = append(news, line)
		}
	}
	if tally == p.tally && len(news) == 0 && time.Since(p.saidAt) < progressSilence {
		return
	}
	p.tally, p.saidAt = tally, time.Now()
	say(p.out, "%6.2fs  %s", time.Since(p.began).Seconds(), tally)
	for i, line := range news {
		if i < progressWaits {
			say(p.out, "         %s", line)
		}
		p.said[line] = true
	}
	if len(news) > progressWaits {
		say(p.out, "         and %d more", len(news)-progressWaits)
	}
}

// shownOn returns the lines that a reader of w has already been shown, if the progress went to the same place.
func (p *progress) shownOn(w io.Writer) map[string]bool {
	stat := func(w io.Writer) fs.FileInfo {
		file, _ := w.(*os.File)
		info, _ := file.Stat() // Without one, it is no file that another could be.
		return info
	}
	if len(p.said) <= progressWaits && os.SameFile(stat(w), stat(p.out)) {
		return p.said
	}
	return nil
}

// revokeReport is the state of a set of epochs, and the output of --json.
type revokeReport struct {
	Acknowledged int `json:"acknowledged"`
	Forced       int `json:"forced"`
	Pending      int `json:"pending"`
	Live         int `json:"live"`
	// Rebound and Indeterminate count carriers, and OpenPermits the calls that may still land.
	Rebound       int        `json:"rebound"`
	Indeterminate int        `json:"indeterminate"`
	OpenPermits   int        `json:"openPermits"`
	Next          []nextStep `json:"next,omitempty"`

	Revocations  messages[*apiv1.Revocation] `json:"revocations"`
	Certificates []*incident.Saved           `json:"certificates,omitempty"`
	// LeftOut has the live epochs that match, and that began after the set was confirmed.
	LeftOut messages[*apiv1.Revocation] `json:"leftOut,omitempty"`
	// Unreached names the shards that never answered. Their roots are not cut, and are not in the counts.
	Unreached []string `json:"unreached,omitempty"`

	set incident.Epochs
	dir string
	// shown has the waits that the reader has seen already.
	shown map[string]bool
	// reason is the one that this command gave, if it revokes.
	reason string
}

func newRevokeReport(set incident.Epochs) *revokeReport {
	report := &revokeReport{set: set, Revocations: messages[*apiv1.Revocation](set)}
	for _, r := range set {
		report.Rebound += int(r.Rebound)
		report.Indeterminate += int(r.Indeterminate)
		report.OpenPermits += int(r.OpenPermits)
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
	if survivors := survivorCounts(r.Rebound, r.Indeterminate); survivors != "" {
		text += "; " + survivors
	}
	return text
}

func whyForced(epoch *apiv1.Revocation) string {
	if epoch.Incomplete {
		return "its cluster was lost, so its last effects are unknown"
	}
	return "an operator abandoned a permit, which may still land"
}

func (r *revokeReport) writeText(w io.Writer) error {
	say(w, "%s.", r.tally())
	waits := slices.DeleteFunc(waitLines(r.set), func(line string) bool { return r.shown[line] })
	for _, line := range slices.Concat(pendingLines(r.set), waits, survivorLines(r.set), r.earlierLines()) {
		say(w, "  %s", line)
	}
	for _, line := range observedLines(r.set) {
		say(w, "  %s", line)
	}
	for _, epoch := range r.set {
		if epoch.Forced {
			say(w, "  %s is forced: %s", incident.Name(epoch), whyForced(epoch))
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
	writeAdvice(w, r.Next)
	return nil
}

// observedLines names the epochs whose agents could, or still can, go round the fence.
func observedLines(set incident.Epochs) []string {
	observed := set.Where(func(epoch *apiv1.Revocation) bool { return len(epoch.Observed) > 0 })
	return groupedLines(observed, func(epoch *apiv1.Revocation) string {
		return "not fully fenced, since observe mode let requests without a token through at " +
			strings.Join(epoch.Observed, ", ")
	})
}

// earlierLines names the epochs that another revoke cut first, since only the first reason is kept.
func (r *revokeReport) earlierLines() []string {
	earlier := r.set.Where(func(epoch *apiv1.Revocation) bool {
		return r.reason != "" && epoch.RevokedBy != "" && epoch.Reason != r.reason
	})
	return groupedLines(earlier, func(epoch *apiv1.Revocation) string {
		return fmt.Sprintf("already revoked by %s for %q, so your reason is not recorded", epoch.RevokedBy,
			epoch.Reason)
	})
}

// writeSaved sums certificates up, and names those under which something may still act or is unknown.
func writeSaved(w io.Writer, dir string, saved []*incident.Saved) {
	var carriers certificate.Counts
	provisional := 0
	for _, s := range saved {
		carriers.Add(s.Counts)
		if !s.Final {
			provisional++
		}
	}
	say(w, "%s, verified, in %s.", count(len(saved)-provisional, "final certificate"), dir)
	if provisional > 0 {
		say(w, "Also wrote %s, as *.provisional.json: not proof of a stop.",
			count(provisional, "provisional certificate"))
	}
	say(w, "Carriers: %s.", carriers)
	for _, s := range saved {
		if s.Final && s.Verdict != certificate.VerdictQuiescent || s.Counts.Rebound > 0 {
			say(w, "  look at %s/%d (%s): %s", s.Root, s.Epoch, s.Counts, s.File)
		}
	}
}

// conclude gives a revoke its exit status and its next step.
func (r *revokeReport) conclude(plan *incident.Plan, failure error) error {
	const again = "run the same command to go on with the same epochs"
	switch {
	case len(r.Unreached) > 0:
		return errors.Join(failure, fmt.Errorf("the roots at %s may still be live; see `rootfence status`, and %s",
			strings.Join(r.Unreached, ", "), again))
	case r.Live > 0:
		return fmt.Errorf("%w\n%s may still be live (%s); %s", cmp.Or(failure, errors.New("the cut is not confirmed")),
			count(r.Live, "root"), r.set.Where(incident.IsLive).Some(), again)
	case failure != nil && (r.Pending == 0 || !errors.Is(failure, errInterrupted)):
		return fmt.Errorf("%w\nevery root is cut; %s", failure, again)
	case len(r.LeftOut) > 0 && !plan.Resumes:
		return fmt.Errorf("an earlier run fixed this command's epochs, so newer ones are still live (%s); "+
			"add --afresh to revoke them", plan.LeftOut.Some())
	case r.Pending > 0:
		return ExitError{exitNotAcknowledged, fmt.Errorf(
			"%s cut and %s; the revoke goes on in the cluster, so %s",
			count(r.Pending, "root"), revocation.NotAcknowledged(r.set), again)}
	case r.Forced > 0:
		return ExitError{exitNotAcknowledged, fmt.Errorf(
			"%s forced, and so not acknowledged; see the indeterminate carriers", count(r.Forced, "root"))}
	}
	return nil
}
