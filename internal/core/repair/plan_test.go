package repair_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

type ids = []topology.NodeID

// scene is a cluster of shards, whose nodes have been as they are for some time.
type scene struct {
	// zones has a letter for each node, and groups a digit for each member.
	zones, groups        string
	silent, unfit, added ids
	// voters, if set, are those of the first group.
	voters  ids
	minutes int
	// standbys, if set, are every group's. Otherwise each other node is a known one.
	standbys []*apiv1.Standby
	// unsaved lack the newest map.
	unsaved ids
	// room has how many stores fit on the nodes whose disks are small.
	room map[topology.NodeID]int64
	edit func(*apiv1.ClusterMap)
}

func (s scene) build() (*topology.Map, repair.View, *repair.Attendance) {
	p := &apiv1.ClusterMap{ClusterVersion: uint32(topology.SixthVersion), Version: 7}
	for i, zone := range s.zones {
		p.Nodes = append(p.Nodes, &apiv1.Node{
			Id: uint64(i + 1), Name: fmt.Sprint("n", i+1), Zone: string(zone),
			TakesShare: slices.Contains(s.added, topology.NodeID(i+1)),
		})
	}
	groups := strings.Fields(s.groups)
	for i, members := range groups {
		first, last := topology.Range(i, len(groups))
		g := &apiv1.Group{
			Id: uint32(i + 1), Name: fmt.Sprint("g", i+1), Kind: topology.KindAuthority,
			FirstSlot: uint32(first), LastSlot: uint32(last),
		}
		for _, digit := range members {
			g.Members = append(g.Members, uint64(digit-'0'))
		}
		g.Standbys = s.standbys
		for _, n := range p.Nodes {
			if s.standbys == nil && !slices.Contains(g.Members, n.Id) {
				g.Standbys = append(g.Standbys, &apiv1.Standby{Node: n.Id, Known: true})
			}
		}
		p.Groups = append(p.Groups, g)
	}
	if s.edit != nil {
		s.edit(p)
	}
	m := must.Get(topology.New(p))
	isSilent := func(id topology.NodeID) bool { return slices.Contains(s.silent, id) }
	view := repair.View{
		Answers: func(id topology.NodeID) bool { return !isSilent(id) },
		Accepts: func(id topology.NodeID, _ *topology.Group) bool {
			return !isSilent(id) && !slices.Contains(s.unfit, id)
		},
		LacksRoom: func(id topology.NodeID, _ topology.GroupID, need repair.Need) bool {
			room, isSmall := s.room[id]
			return isSmall && room < need.Stores
		},
		SavedMap: func(id topology.NodeID) uint64 {
			if isSilent(id) || slices.Contains(s.unsaved, id) {
				return p.Version - 1
			}
			return p.Version
		},
		Groups: map[topology.GroupID]repair.Standing{},
	}
	for i, g := range m.Groups {
		standing := repair.Standing{Voters: g.Members, Ready: slices.DeleteFunc(slices.Clone(g.Members), isSilent)}
		if i == 0 && s.voters != nil {
			standing.Voters = s.voters
		}
		view.Groups[g.ID] = standing
	}
	attendance := &repair.Attendance{}
	for second := range 60*s.minutes + 1 {
		attendance.Note(time.Unix(int64(second), 0), m, view.Answers)
	}
	return m, view, attendance
}

func turnOff(m *apiv1.ClusterMap) { m.Repair = &apiv1.RepairSettings{Off: true} }

func leadInA(m *apiv1.ClusterMap) { m.LeaderZones = []string{"a"} }

func TestPlan(t *testing.T) {
	for name, c := range map[string]struct {
		scene
		want string
	}{
		"a lost node": {scene{zones: "abcc", groups: "123", silent: ids{3}, minutes: 3}, "g1:3>4"},
		"a spare that is too small": {
			scene{
				zones: "abccc", groups: "123", silent: ids{3}, minutes: 3, room: map[topology.NodeID]int64{4: 0, 5: 1},
			},
			"g1:3>5",
		},
		"a reboot":            {scene{zones: "abcc", groups: "123", silent: ids{3}, minutes: 2}, ""},
		"no free zone":        {scene{zones: "abca", groups: "123", silent: ids{3}, minutes: 3}, ""},
		"one zone":            {scene{zones: "aaaa", groups: "123", silent: ids{3}, minutes: 3}, ""},
		"no majority":         {scene{zones: "abcde", groups: "123", silent: ids{2, 3}, minutes: 3}, ""},
		"the emptiest":        {scene{zones: "abcde", groups: "123 124", silent: ids{3}, minutes: 3}, "g1:3>5"},
		"two of five":         {scene{zones: "abcdefg", groups: "12345", silent: ids{1, 2}, minutes: 3}, "g1:1>6"},
		"five in three zones": {scene{zones: "aabbcab", groups: "12345", silent: ids{3}, minutes: 3}, "g1:3>7"},
		"five in two zones":   {scene{zones: "aabbcab", groups: "12345", silent: ids{5}, minutes: 3}, ""},
		"not set up":          {scene{zones: "abcd", groups: "123", silent: ids{3}, unfit: ids{4}, minutes: 3}, ""},
		"a standby of which the lost node may not know": {
			scene{zones: "abcd", groups: "123", silent: ids{3}, minutes: 3, standbys: []*apiv1.Standby{{Node: 4}}}, "",
		},
		"a few at a time": {
			scene{zones: "abcd", groups: "123 231 312", silent: ids{3}, minutes: 3}, "g1:3>4 g2:3>4",
		},
		"one is still being copied": {
			scene{zones: "abcd", groups: "124 231 312", voters: ids{1, 2, 3}, silent: ids{3}, minutes: 3}, "g2:3>4",
		},
		"another member is arriving": {
			scene{zones: "abcde", groups: "124", voters: ids{1, 2, 3}, silent: ids{2}, minutes: 3}, "",
		},
		"the newcomer is lost, and the old member is back": {
			scene{
				zones: "abcde", groups: "124", voters: ids{1, 2, 5}, silent: ids{4}, minutes: 3,
				standbys: []*apiv1.Standby{},
			}, "g1:4>5",
		},
		"off": {scene{zones: "abcd", groups: "123", silent: ids{3}, minutes: 3, edit: func(m *apiv1.ClusterMap) {
			m.Repair = &apiv1.RepairSettings{Off: true}
		}}, ""},
		"version 4": {scene{zones: "abcd", groups: "123", silent: ids{3}, minutes: 3, edit: func(m *apiv1.ClusterMap) {
			m.ClusterVersion = uint32(topology.FourthVersion)
		}}, ""},
		"into the leader zone": {
			scene{zones: "abcda", groups: "123 231 312", silent: ids{1}, minutes: 3, edit: leadInA}, "g1:1>5 g2:1>5",
		},
		"the leader zone is lost": {
			scene{zones: "abcda", groups: "123", silent: ids{1, 5}, minutes: 3, edit: leadInA}, "g1:1>4",
		},
		"no share from the leader zone": {
			scene{zones: "abcd", groups: "123 231", added: ids{4}, minutes: 3, edit: leadInA}, "g1:2>4",
		},
		"an added node":       {scene{zones: "abcc", groups: "123 231", added: ids{4}, minutes: 3}, "g1:3>4"},
		"it has just started": {scene{zones: "abcc", groups: "123 231", added: ids{4}, minutes: 2}, ""},
		"an emptied node":     {scene{zones: "abcc", groups: "123 231", minutes: 3}, ""},
		"no share of a group that lacks a member": {
			scene{zones: "abcc", groups: "123 231", added: ids{4}, silent: ids{1}, minutes: 3}, "",
		},
	} {
		var got []string
		for _, move := range repair.Plan(c.build()).GetMoves() {
			got = append(got, fmt.Sprintf("g%d:%d>%d", move.Log, move.From, move.To))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestStandbys(t *testing.T) {
	none, listed := []*apiv1.Standby{}, []*apiv1.Standby{{Node: 4}}
	for name, c := range map[string]struct {
		scene
		want string
	}{
		"a spare":                {scene{standbys: none}, "[4 false]"},
		"not set up":             {scene{standbys: none, unfit: ids{4}}, "unchanged"},
		"one zone":               {scene{standbys: none, zones: "aaaa"}, "unchanged"},
		"all have saved the map": {scene{standbys: listed}, "[4 true]"},
		"a member has not":       {scene{standbys: listed, unsaved: ids{3}}, "unchanged"},
		"a former member has not": {scene{
			standbys: listed, zones: "abcde", silent: ids{5},
			edit: func(m *apiv1.ClusterMap) { m.Groups[0].FormerMembers = []uint64{5} },
		}, "unchanged"},
		"the spare reboots": {scene{silent: ids{4}, minutes: 2}, "unchanged"},
		"the spare is lost": {scene{silent: ids{4}, minutes: 3}, "[]"},
		"the spare is lost, and repair is patient": {scene{
			silent: ids{4}, minutes: 3,
			edit: func(m *apiv1.ClusterMap) { m.Repair = &apiv1.RepairSettings{AfterMs: 20 * 60_000} },
		}, "[]"},
		"repair is off":                      {scene{standbys: none, edit: turnOff}, "unchanged"},
		"a move by hand while repair is off": {scene{standbys: listed, edit: turnOff}, "unchanged"},
		"its new node is lost before it is made": {
			scene{standbys: listed, edit: turnOff, silent: ids{4}, minutes: 3}, "[]",
		},
	} {
		c.zones, c.groups = cmp.Or(c.zones, "abcd"), "123"
		got := "unchanged"
		for _, set := range repair.Plan(c.build()).GetStandbys() {
			var words []any
			for _, s := range set.Standbys {
				words = append(words, s.Node, s.Known)
			}
			got = fmt.Sprint(words)
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAPauseOfTheAskerIsNoSilence(t *testing.T) {
	m, view, attendance := scene{zones: "abcd", groups: "123", silent: ids{3}}.build()
	attendance.Note(time.Unix(3600, 0), m, view.Answers)
	if moves := repair.Plan(m, view, attendance).GetMoves(); moves != nil {
		t.Fatal(moves)
	}
}

func TestSpreadingEndsWithEvenShares(t *testing.T) {
	groups := strings.Fields(strings.Repeat("123 231 312 ", 4))
	for rounds := 0; ; rounds++ {
		s := scene{zones: "abcabc", groups: strings.Join(groups, " "), added: ids{4, 5, 6}, minutes: 3}
		moves := repair.Plan(s.build()).GetMoves()
		if moves == nil {
			break
		}
		if rounds > 12 {
			t.Fatalf("it still makes the moves %v", moves)
		}
		for _, move := range moves {
			from, to := fmt.Sprint(move.From), fmt.Sprint(move.To)
			groups[move.Log-1] = strings.NewReplacer(from, to, to, from).Replace(groups[move.Log-1])
		}
	}
	all := " " + strings.Join(groups, " ")
	for _, node := range "123456" {
		if strings.Count(all, string(node)) != 6 || strings.Count(all, " "+string(node)) != 2 {
			t.Errorf("node %c lacks its share of%s", node, all)
		}
	}
}

func TestOutlook(t *testing.T) {
	for want, s := range map[string]scene{
		"once it has been silent for 3m0s": {zones: "abcd", groups: "123", silent: ids{3}},
		"no node in a free zone":           {zones: "abca", groups: "123", silent: ids{3}},
		"most of its members":              {zones: "abcd", groups: "123", silent: ids{2, 3}},
	} {
		if m, view, _ := s.build(); !strings.Contains(strings.Join(repair.Outlook(m, view), "\n"), want) {
			t.Errorf("got %q, want %q", repair.Outlook(m, view), want)
		}
	}
}

func TestTheOutlookAdvisesARemovalOnlyOnceTheMoveHasFinished(t *testing.T) {
	m, view, _ := scene{zones: "abcdef", groups: "62345", silent: ids{1}, edit: func(m *apiv1.ClusterMap) {
		m.Groups[0].FormerMembers, m.Groups[0].Leaving = []uint64{1}, []uint64{1}
	}}.build()
	for _, settled := range []bool{false, true} {
		standing := view.Groups[1]
		standing.Settled = settled
		view.Groups[1] = standing
		lines := repair.Outlook(m, view)
		if len(lines) != 1 || strings.Contains(lines[0], "`rootfence node remove n1`") != settled {
			t.Errorf("with settled %v, status says %q", settled, lines)
		}
	}
}
