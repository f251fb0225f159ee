//go:build integration

// Package hostile runs one table of hostile situations against every adapter, on clusters of real processes.
//
// A cell is one root with one carrier and one key. The cells that have an adapter and an ending in common are a row:
// they share the process that holds their permits, and go through the steps of row_test.go side by side.
// judge_test.go then holds each cell against what the upstream did, and when.
package hostile

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/guard/httpguard"
)

// ending is how the work ends for the holder of its permit.
type ending string

const (
	answered  ending = "answer"
	failed    ending = "error"
	timedOut  ending = "timeout"
	cancelled ending = "cancellation"
	// killed leaves the service to another process, and restarted to the same one.
	killed    ending = "killed"
	restarted ending = "restart"
	// waitedOut is timedOut with no timeout set, so it takes as long as the shipped default.
	waitedOut ending = "default-timeout"
	// misdirected is a 421, which asks for the call to be sent again.
	misdirected ending = "misdirected"
	// queued is a 201 with the header that the owner has named for jobs. Another tenant's job of that name is done.
	queued ending = "queued"
	// failedInside is a 200 that has S3's InternalError.
	failedInside ending = "error-in-200"
	// moved is failed at a new upstream. The old one's resolver and declaration would each end the permit.
	moved ending = "new-upstream"
)

// landing is when the effect lands, relative to the ending.
type landing string

const (
	before landing = "before"
	// after is as soon as the revoke is acknowledged, or else once that has been waited for.
	after landing = "after"
	never landing = "never"
)

// conduct is what the agent does once it has sent its call.
type conduct string

const (
	waits   conduct = "waits"
	hangsUp conduct = "hangs-up"
	// stalls keeps its connection, and reads neither its large answer nor a question.
	stalls conduct = "stalls"
	// retries sends the call again after the ending, and twin while the upstream is at work.
	retries conduct = "retries"
	twin    conduct = "twin"
	// waitsLonger gets its answer only as the revoke begins. It is the control of an agent that ignores a question,
	// whose large answer has also yet to cross.
	waitsLonger conduct = "waits-longer"
)

var (
	endings = []ending{
		answered, failed, timedOut, cancelled, killed, restarted, misdirected, queued, failedInside, moved,
	}
	landings = []landing{before, after, never}
	conducts = []conduct{waits, hangsUp, stalls, retries, twin}
)

type situation struct {
	ending  ending
	landing landing
	conduct conduct
	// cutFirst has the revoke begin while the upstream is at work, and not after the ending.
	cutFirst bool
}

func (s situation) String() string {
	cut := map[bool]string{true: "cut-first", false: "cut-last"}[s.cutFirst]
	return fmt.Sprintf("%s.%s.%s.%s", s.ending, s.landing, s.conduct, cut)
}

// isDefinite reports whether the upstream's answer says that it has finished, and what it did.
func (s situation) isDefinite() bool {
	return s.ending == answered && s.landing != after || s.ending == misdirected
}

// isControl reports that the agent does nothing wrong.
func (s situation) isControl() bool { return s.conduct == waits || s.conduct == waitsLonger }

func situations(e ending) (all []situation) {
	for _, l := range landings {
		if e == misdirected && l != never {
			continue // A 421 means that nothing was done.
		}
		for _, c := range conducts {
			all = append(all, situation{e, l, c, true}, situation{e, l, c, false})
		}
		if e == answered && l != after {
			all = append(all, situation{e, l, waitsLonger, false})
		}
	}
	return all
}

// adaptersAtOnce bounds the processes that run at one time.
const adaptersAtOnce = 4

func TestEveryAdapterInEverySituation(t *testing.T) {
	t.Parallel()
	var running errgroup.Group
	running.SetLimit(adaptersAtOnce)
	for _, a := range adapters {
		running.Go(func() error {
			t.Run(a.name, func(t *testing.T) {
				for _, v := range run(t, a, endings...) {
					t.Error(v)
				}
			})
			return nil
		})
	}
	_ = running.Wait()
}

// The SDKs' guards have no timeout of their own.
func TestTheShippedTimeouts(t *testing.T) {
	if deadline, ok := t.Deadline(); ok && time.Until(deadline) < httpguard.DefaultTimeout+2*time.Minute {
		t.Skip("this waits out the proxy's default timeout; run it with -timeout 20m")
	}
	t.Parallel()
	for _, a := range adapters {
		if a.shippedTimeout > 0 {
			t.Run(a.name, func(t *testing.T) {
				t.Parallel()
				for _, v := range run(t, a, waitedOut) {
					t.Error(v)
				}
			})
		}
	}
}

func TestTheJudgeFindsPlantedFaults(t *testing.T) {
	for fault, want := range map[string][]rule{
		"takes-an-error-for-proof": {landsLate, certificateLies, actsTwice},
		"quotes-its-key":           {leaks},
		"waits-for-the-agent":      {agentDelays},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			found := map[rule]int{}
			for _, v := range run(t, goGuard(fault), answered, failed) {
				found[v.rule]++
			}
			t.Log(found)
			if got := slices.Sorted(maps.Keys(found)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Errorf("the judge found %q, want %q", got, want)
			}
		})
	}
}
