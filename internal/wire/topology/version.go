package topology

// Version numbers a set of rules: the entries, requests and stored records that nodes
// understand, and what applying them does. It is not the map's own version, which counts changes.
type Version uint32

const (
	// FirstVersion is a group's version until its log says otherwise. Its entries are still replayed.
	FirstVersion Version = 1
	// LowestVersion is the oldest that this program serves at, or talks to as a peer.
	LowestVersion Version = 2
	// HighestVersion is the newest that this program knows.
	HighestVersion Version = 2
)

// ClusterVersion returns the version that every member is known to run, and that groups rise to.
func (m *Map) ClusterVersion() Version { return max(LowestVersion, Version(m.Proto.ClusterVersion)) }
