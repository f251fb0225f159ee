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
	"github.com/rootfence/rootfence/internal/wire/stopreport"
)

const (
	// previewRows is how many epochs a preview shows. The totals are of all.
	previewRows = 20
	// progressWaits is how many new lines one round of progress has.
	progressWaits = 20
	// progressSilence is the longest that a revoke waits without a word.
	progressSilence = 10 * time.Second
)

func writePreview(w io.Writer, plan *incident.Plan, known stopreport.Report, rows int) error {
	set := plan.Epochs
	if !plan.ConfirmedAt.IsZero() {
		say(w, "Going on with the set that was confirmed at %s.", timeText(plan.ConfirmedAt.UnixMilli()))
	}
	carriers, shared := known.Size()
	services := map[string]bool{}
	for _, r := range set {
		for _, service := range r.Services {
			services[service] = true
		}
	}
	reached := slices.Sorted(maps.Keys(services))
	if slices.ContainsFunc(set, (*apiv1.Revocation).GetBrief) {
		reached = append(reached, "any services that only the archive names")
	}
	err := writeEpochs(w, set, rows)
	if len(set) > rows {
		say(w, "and %d more; --dry-run lists them all", len(set)-rows)
	}
	live := len(set.Where(incident.IsLive))
	say(w, "%s (%d live, %d already revoked) with %s, reaching %s.",
		count(len(set), "root"), live, len(set)-live, count(carriers, "carrier"),
		cmp.Or(strings.Join(reached, ", "), "no service"))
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
	now := stopreport.Report{Epochs: set}
	tally, lines := now.Summary(), slices.Concat(now.Waits(), now.Stages())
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

// writeSaved sums certificates up, and names those under which something may still act or is unknown.
// The seals stay out of the sum, since their roots' certificates count their calls.
func writeSaved(w io.Writer, dir string, saved []*incident.Saved, seals ...*incident.Saved) {
	var summaries []certificate.Summary
	for _, s := range saved {
		summaries = append(summaries, s.Summary)
	}
	saved, provisional := slices.Concat(saved, seals), 0
	for _, s := range saved {
		if !s.Final {
			provisional++
		}
	}
	say(w, "%s, verified, in %s.", count(len(saved)-provisional, "final certificate"), dir)
	if provisional > 0 {
		say(w, "Also wrote %s, as *.provisional.json: not proof of a stop.",
			count(provisional, "provisional certificate"))
	}
	say(w, "Carriers: %s.", certificate.Total(summaries))
	if slices.ContainsFunc(saved, func(s *incident.Saved) bool { return s.Summary.Stop.IsPart() }) {
		say(w, "A part of a stop covers only one root. `rootfence bundle --incident-id` proves the whole.")
	}
	for _, s := range saved {
		isClean := s.Verdict == certificate.VerdictQuiescent || s.Verdict == certificate.VerdictPart
		if s.Final && !isClean || s.Counts.Rebound > 0 {
			say(w, "  look at %s/%d (%s): %s", s.Root, s.Epoch, s.Counts, s.File)
		}
		for _, kept := range s.Kept {
			say(w, "  another certificate of %s/%d was there, and is kept as %s", s.Root, s.Epoch, kept)
		}
	}
}

// conclude gives a revoke its exit status and its next step.
func (r *stopReport) conclude(plan *incident.Plan, failure error) error {
	const again = "run the same command to go on with the same epochs"
	switch {
	case len(r.Unreached) > 0:
		return errors.Join(failure, fmt.Errorf("the roots at %s may still be live; see `rootfence status`, and %s",
			strings.Join(r.Unreached, ", "), again))
	case r.Live > 0:
		return fmt.Errorf("%w\n%s may still be live (%s); %s", cmp.Or(failure, errors.New("the cut is not confirmed")),
			count(r.Live, "root"), r.set().Where(incident.IsLive).Some(), again)
	case failure != nil && (r.Pending == 0 || !errors.Is(failure, errInterrupted)):
		return fmt.Errorf("%w\nevery root is cut; %s", failure, again)
	case len(r.LeftOut) > 0 && !plan.Resumes:
		return fmt.Errorf("an earlier run fixed this command's epochs, so newer ones are still live (%s); "+
			"add --afresh to revoke them", plan.LeftOut.Some())
	case r.Pending > 0:
		return ExitError{exitNotAcknowledged, fmt.Errorf(
			"%s cut and %s; the revoke goes on in the cluster, so %s",
			count(r.Pending, "root"), revocation.NotAcknowledged(r.set()), again)}
	case r.Forced > 0:
		return ExitError{exitNotAcknowledged, fmt.Errorf(
			"%s forced, and so not acknowledged; see the indeterminate carriers", count(r.Forced, "root"))}
	}
	return nil
}
