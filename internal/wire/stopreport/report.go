// Package stopreport is the one report of everything that stops agents: revokes, suspensions, blocks and providers'
// signals, on the command line and in the console. It says what has stopped, and what still acts and why.
//
// It claims only what it was told. A carrier whose holders are not known may act, and a suspension
// that the services were not asked about has stopped nothing.
package stopreport

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

type epochs = []*apiv1.Revocation

// Report is what is known of the epochs that a command named.
type Report struct {
	Epochs epochs
	// Shared has the carriers that those share with others. Whole says that it has all.
	Shared []*apiv1.SharedCarrier
	Whole  bool
	// OfCarrier says that the epochs stand for one carrier's stop, even if they are all revokes of roots.
	OfCarrier bool
	// SpawnedUnder has epochs outside a stop under which descendants of its carrier may have had children.
	SpawnedUnder []*apiv1.RootEpoch
}

// Counts has each epoch in one of its first six fields.
type Counts struct {
	Acknowledged int `json:"acknowledged"`
	Forced       int `json:"forced"`
	Pending      int `json:"pending"`
	// Nothing commits under a Suspended epoch. Under a Suspending one, an effect may still land.
	Suspended  int `json:"suspended"`
	Suspending int `json:"suspending"`
	Live       int `json:"live"`
	// Rebound and Indeterminate count carriers, and OpenPermits the calls that may still land.
	Rebound       int `json:"rebound"`
	Indeterminate int `json:"indeterminate"`
	OpenPermits   int `json:"openPermits"`
}

func holdOf(r *apiv1.Revocation) string { return r.Suspension.GetState() }

// Counts adds the epochs up. A survivor that several of them are known to have counts once.
func (report Report) Counts() (c Counts) {
	named, known := map[[2]string]bool{}, report.carriers()
	for _, r := range report.Epochs {
		c.Rebound += int(r.Rebound)
		c.Indeterminate += int(r.Indeterminate)
		for _, s := range slices.Concat(r.Survivors, known.unnamedRebound(r)) {
			switch key := [2]string{s.Carrier, s.Bucket}; {
			case !named[key]:
				named[key] = true
			case s.Bucket == string(certificate.Rebound):
				c.Rebound--
			default:
				c.Indeterminate--
			}
		}
		c.OpenPermits += int(r.OpenPermits)
		switch {
		case r.Acknowledged:
			c.Acknowledged++
		case r.Forced:
			c.Forced++
		case !revocation.IsLive(r):
			c.Pending++
		case holdOf(r) == revocation.HoldAcknowledged:
			c.Suspended++
		case holdOf(r) != "":
			c.Suspending++
		default:
			c.Live++
		}
	}
	return c
}

// Size counts the epochs' carriers, and the shared ones among them. One that several list counts once.
func (report Report) Size() (carriers, shared int) {
	counted := map[string]bool{}
	for _, r := range report.Epochs {
		carriers, shared = carriers+int(r.Carriers), shared+int(r.Shared)
		counted[revocation.Name(r)] = r.Shared > 0
	}
	for _, c := range report.Shared {
		asShared := 0
		for _, epoch := range c.ListedBy {
			if counted[revocation.Name(epoch)] {
				asShared++
			}
		}
		carriers, shared = carriers-(len(c.ListedBy)-1), shared-max(asShared-1, 0)
	}
	return carriers, shared
}

// Summary says in one line how many have stopped.
func (report Report) Summary() string {
	c := report.Counts()
	text := fmt.Sprintf("%d of %d acknowledged", c.Acknowledged, len(report.Epochs))
	add := func(n int, state string) {
		if n > 0 {
			text += fmt.Sprintf(", %d %s", n, state)
		}
	}
	live := "not known to be cut"
	if c.Suspended+c.Suspending > 0 {
		text, live = fmt.Sprintf("%d of %d suspended", c.Suspended, len(report.Epochs)), "not known to be stopped"
		add(c.Suspending, "being suspended")
		add(c.Acknowledged, "revoked")
	}
	add(c.Pending, "cut and pending")
	add(c.Forced, "forced")
	add(c.Live, live)
	if survivors := survivorCounts(c.Rebound, c.Indeterminate); survivors != "" {
		text += "; " + survivors
	}
	if acting := report.carriers().actingDespiteSuspension(report.Epochs); acting > 0 {
		text += "; " + phrase.Count(acting, "shared carrier") + " not stopped"
	}
	return text
}

// Findings says what may still land, what still acts, and why. A line that begins with spaces belongs to the one above.
func (report Report) Findings() []string {
	return slices.Concat(report.stops(), report.Stages(), report.Waits(), report.Carriers(), report.unknown(),
		report.observed(), report.forced())
}

// stops keeps the stop of a carrier from being read as a root's revoke.
func (report Report) stops() []string {
	return Grouped(report.Epochs, func(r *apiv1.Revocation) string {
		if r.Stop == nil {
			return ""
		}
		return "stops only " + revocation.DescribeStop(r)
	})
}

func stopsACarrier(r *apiv1.Revocation) bool { return r.Stop.GetCarrier() != "" }

// MayGoOn reports that only the cluster can say whether some carrier of the epoch, or a descendant of the carrier
// that it stops, goes on.
func MayGoOn(r *apiv1.Revocation) bool { return revocation.MayShare(r) || stopsACarrier(r) }

// unknown keeps a report that says nothing of a carrier from passing for one that says it has stopped.
func (report Report) unknown() []string {
	switch {
	case report.Whole || !report.OfCarrier && !slices.ContainsFunc(report.Epochs, MayGoOn):
		return nil
	case report.OfCarrier || slices.ContainsFunc(report.Epochs, stopsACarrier):
		return []string{"the cluster did not say where every shared carrier and every descendant is now, so more may " +
			"act or have a call land" + report.whereToLook()}
	}
	return []string{"the cluster did not say where every shared carrier is now, so more may act or have a call land"}
}

// whereToLook names the first roots under which descendants may have been born.
func (report Report) whereToLook() string {
	const most = 10
	var names []string
	for _, epoch := range report.SpawnedUnder[:min(len(report.SpawnedUnder), most)] {
		names = append(names, revocation.Name(epoch))
	}
	if more := len(report.SpawnedUnder) - most; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	if len(names) == 0 {
		return "; stop each descendant that was rebound by its own id"
	}
	return "; see `rootfence root tree` for the children that may have been born under " + strings.Join(names, ", ")
}

// Stages says of each epoch that is still stopping what is already fenced, and what may still land.
func (report Report) Stages() []string {
	return Grouped(report.Epochs, func(r *apiv1.Revocation) string {
		if !revocation.IsPending(r) && holdOf(r) != revocation.HoldPending {
			return ""
		}
		return revocation.Describe(r)
	})
}

// observed names the epochs whose agents could, or still can, go round the fence.
func (report Report) observed() []string {
	return Grouped(report.Epochs, func(r *apiv1.Revocation) string {
		if len(r.Observed) == 0 {
			return ""
		}
		return "not fully fenced, since observe mode let requests without a token through at " +
			strings.Join(r.Observed, ", ")
	})
}

func (report Report) forced() (lines []string) {
	for _, r := range report.Epochs {
		why := "an operator abandoned a permit, which may still land"
		if r.Incomplete {
			why = "its cluster was lost, so its last effects are unknown"
		} else if r.Drained {
			why = "a call may still land under another root of its carrier"
		}
		if r.Forced || holdOf(r) == revocation.HoldForced {
			lines = append(lines, revocation.Name(r)+" is forced: "+why)
		}
	}
	return lines
}

// Grouped has one line for all the epochs with the same description, unless that is empty.
func Grouped(set epochs, describe func(*apiv1.Revocation) string) (lines []string) {
	groups := map[string]epochs{}
	for _, r := range set {
		if text := describe(r); text != "" {
			groups[text] = append(groups[text], r)
		}
	}
	for _, text := range slices.Sorted(maps.Keys(groups)) {
		lines = append(lines, phrase.SomeOf(groups[text], revocation.Name)+": "+text)
	}
	return lines
}
