package replica_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const nextVersion = topology.HighestVersion + 1

// runAs restarts a node as a program that knows versions up to the given one.
func (w *world) runAs(highest topology.Version, id nodeID) {
	w.crash(id)
	w.node(id).highest = highest
	w.start(id)
}

func (w *world) atVersion(version topology.Version, ids ...nodeID) bool {
	return !slices.ContainsFunc(ids, func(id nodeID) bool { return w.node(id).status().Version != version })
}

// upgradedWorld has raised its group's version under load. The witness checks that all replicas agree where.
func upgradedWorld(t *testing.T) *world {
	w := newWorld(t, 1, 3, A, B, C)
	for _, id := range w.everyone() {
		w.runAs(nextVersion, id)
		w.await("the upgraded node", func() bool { return w.ready(A, B, C) })
		w.resumes(A)
	}
	if !w.atVersion(topology.HighestVersion, A, B, C) {
		t.Fatal("the group's version rose before the cluster's")
	}
	raised := newMap(2, 3, A, B, C)
	raised.Proto.ClusterVersion = uint32(nextVersion)
	w.setMap(raised, A, B, C)
	w.await("the new version", func() bool {
		w.submit(B)
		return w.atVersion(nextVersion, A, B, C)
	})
	w.resumes(A)
	return w
}

func TestAGroupsVersionRisesAtOnePlaceInItsLog(t *testing.T) {
	w := upgradedWorld(t)
	// One replays its log, and one has only a snapshot to learn the version from.
	w.runAs(nextVersion, B)
	w.run(10*time.Second, A, B, C)
	w.mustWrite(50, A, A, B, C)
	w.run(10*time.Second, A, B, C)
	w.restore(C, w.node(C).emptied())
	w.heal(A, B, C)
	if !w.atVersion(nextVersion, A, B, C) {
		t.Error("a replica forgot the version")
	}
	var versions []string
	for _, index := range slices.Sorted(maps.Keys(w.applied)) {
		_, version, _ := strings.Cut(w.applied[index], "at version ")
		versions = append(versions, version)
	}
	want := []string{fmt.Sprint(topology.HighestVersion), fmt.Sprint(nextVersion)}
	if got := slices.Compact(versions); !slices.Equal(got, want) {
		t.Errorf("the entries were applied at the versions %v", got)
	}
}

func TestAProgramThatIsTooOldAppliesNothingNewer(t *testing.T) {
	for name, prepare := range map[string]func(*world){
		"the version is in its log":   func(*world) {},
		"the version is in its store": func(w *world) { w.run(10*time.Second, A, B, C) },
		"its disk is empty":           func(w *world) { w.node(C).disks = w.node(C).emptied() },
	} {
		w := upgradedWorld(t)
		prepare(w)
		w.runAs(topology.HighestVersion, C)
		w.await("the node to stop", func() bool { return w.node(C).failed != nil })
		tooOld, ok := errors.AsType[*replica.TooOldError](w.node(C).failed)
		if !ok || tooOld.Version != nextVersion {
			t.Errorf("%s: the node stopped with %v", name, w.node(C).failed)
		}
		w.runAs(nextVersion, C)
		w.heal(A, B, C)
	}
}
