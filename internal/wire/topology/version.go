package topology

import "github.com/rootfence/rootfence/reason"

// Version numbers a set of rules: the entries, requests and stored records that nodes
// understand, and what applying them does. It is not the map's own version, which counts changes.
type Version uint32

// The versions. A rule names the one that brought it, so that old entries replay as they were applied.
const (
	// FirstVersion is a group's version until its log says otherwise. Its entries are still replayed.
	FirstVersion Version = iota + 1
	SecondVersion
	ThirdVersion
	FourthVersion
	FifthVersion
	SixthVersion
	SeventhVersion
	EighthVersion
)

const (
	// LowestVersion is the oldest that this program serves at. A group with older data rises to it before it serves.
	LowestVersion = SeventhVersion
	// HighestVersion is the newest that this program knows.
	HighestVersion = EighthVersion
)

// ClusterVersion returns the version that every member is known to run, and that groups rise to.
func (m *Map) ClusterVersion() Version { return max(LowestVersion, m.RecordedVersion()) }

// RecordedVersion returns the version that the map was written at. Ask it, and not ClusterVersion, of stored data,
// and show it to operators: it stays below the lowest version until every node is adopted.
func (m *Map) RecordedVersion() Version { return max(FirstVersion, Version(m.Proto.ClusterVersion)) }

// Require refuses, at a cluster of version v, what a later version has brought.
func (v Version) Require(needed Version, what string) error {
	if v < needed {
		return reason.Invalid.Errorf("%s needs cluster version %d; upgrade every node first", what, needed)
	}
	return nil
}

// RequireIfLeased is Require for the version of a map that may be old. Only one under a lease gives a final refusal.
func (v Version) RequireIfLeased(leased bool, needed Version, what string) error {
	if v < needed && !leased {
		return reason.StaleView.Errorf("this node has not heard from the control group lately, "+
			"so it cannot tell whether the cluster's version has %s; try again, or try another node", what)
	}
	return v.Require(needed, what)
}
