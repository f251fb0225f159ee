package measure

import (
	"cmp"
	"maps"
	"slices"
)

// Window is the length, in seconds, of the stretches of which live_p99_ms and busy_window_share are the worst.
const Window = 5

// Stretch is what one goroutine of a node did between two scrapes. Its times are in seconds.
type Stretch struct {
	// Group is a group's name, or that of one of the node's own actors.
	Group, Node string
	Leader      bool
	Length      float64
	Busy        float64
	// Reads are those of the store that the goroutine waited for, and Reading is that wait.
	Reads, Reading float64
}

// Load is how hard one goroutine worked in timed traffic. Its shares are of the time that passed.
type Load struct {
	Node            string `json:"node"`
	BusyShare       Value  `json:"busy_share"`
	BusyWindowShare Value  `json:"busy_window_share"`
	ReadsPerSecond  Value  `json:"store_reads_per_second"`
	ReadShare       Value  `json:"store_read_share"`
}

// Group has the load of a group's leader, whichever nodes that was, and of its busiest follower.
type Group struct {
	Name     string `json:"name"`
	Leader   Load   `json:"leader"`
	Follower Load   `json:"follower"`
}

// Groups sums up stretches. The group with the busiest leader comes first.
func Groups(stretches []Stretch) []Group {
	type seat struct{ group, follower string }
	seats := map[seat][]Stretch{}
	for _, s := range stretches {
		at := seat{group: s.Group}
		if !s.Leader {
			at.follower = s.Node
		}
		seats[at] = append(seats[at], s)
	}
	groups := map[string]Group{}
	for at, held := range seats {
		g := groups[at.group]
		g.Name = at.group
		if load := LoadOf(held); at.follower == "" {
			g.Leader = load
		} else if load.BusyShare >= g.Follower.BusyShare {
			g.Follower = load
		}
		groups[at.group] = g
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b Group) int {
		return cmp.Or(cmp.Compare(b.Leader.BusyShare, a.Leader.BusyShare), cmp.Compare(a.Name, b.Name))
	})
}

// LoadOf sums up the stretches of one goroutine.
func LoadOf(stretches []Stretch) (load Load) {
	var length, busy, reads, reading Value
	for _, s := range stretches {
		length, busy = length+Value(s.Length), busy+Value(s.Busy)
		reads, reading = reads+Value(s.Reads), reading+Value(s.Reading)
		// A round counts when it ends, so a long one may bring in time from the stretch before.
		share := min(ratio(Value(s.Busy), Value(s.Length)), 1)
		load.Node, load.BusyWindowShare = s.Node, max(load.BusyWindowShare, share)
	}
	load.BusyShare, load.ReadsPerSecond, load.ReadShare = ratio(busy, length), ratio(reads, length),
		ratio(reading, length)
	return load
}

// addGroups adds the worst of the groups' figures. Nodes that do not export them leave them unmeasured.
func (s *Samples) addGroups(m map[string]Value) {
	var leader, follower, window, reads, reading Value
	for _, g := range s.Groups {
		leader, follower = max(leader, g.Leader.BusyShare), max(follower, g.Follower.BusyShare)
		for _, load := range []Load{g.Leader, g.Follower} {
			window, reads = max(window, load.BusyWindowShare), max(reads, load.ReadsPerSecond)
			reading = max(reading, load.ReadShare)
		}
	}
	for name, worst := range map[string]Value{
		"leader_busy_share": leader, "follower_busy_share": follower, "busy_window_share": window,
		"store_reads_per_second": reads, "store_read_share": reading,
	} {
		m[name] = worst
		if len(s.Groups) == 0 {
			m[name] = Unmeasured()
		}
	}
}
