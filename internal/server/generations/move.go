package generations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A copy of an archive is sound in itself, and lacks all that the nodes have written to the old place since. So a
// move is recorded at the new place, and each node adds its arrival. Only a restore point that every group has
// answered for after the last arrival names all the packs, and only then can a check find the new place sound.

const (
	movesFolder      = "_moves"
	arrivalsInterval = 2 * time.Second
)

// move is _moves/NUMBER.json. The newest is the one that counts.
type move struct {
	From  string            `json:"from"`
	Nodes []topology.NodeID `json:"nodes"`
	// Point is the newest restore point of the copy.
	Point uint64 `json:"point"`

	number uint64
}

// arrival is _moves/NUMBER-NODE.json, which says that the node writes to the old place no more.
type arrival struct {
	// Point is the newest restore point that the new place had by then.
	Point uint64 `json:"point"`
}

func moveFile(number uint64) string { return fmt.Sprintf("%s/%012d.json", movesFolder, number) }

func (m *move) arrivalsPrefix() string { return fmt.Sprintf("%012d-", m.number) }

func (m *move) arrivalFile(node topology.NodeID) string {
	return fmt.Sprintf("%s/%s%d.json", movesFolder, m.arrivalsPrefix(), node)
}

func (f folder) writeJSON(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return archive.PutChecked(f.store, f.name(name), append(text, '\n'))
}

// lastMove returns nil if none is recorded.
func (f folder) lastMove() (*move, error) {
	number, err := f.highestNumber(movesFolder)
	if err != nil || number == 0 {
		return nil, err
	}
	m := &move{number: number}
	return m, f.readJSON(moveFile(number), m)
}

// formerPlaces returns those that the generation has moved from, as far as the records are whole.
func (f folder) formerPlaces() (places []string, err error) {
	number, err := f.highestNumber(movesFolder)
	for ; err == nil && number > 0; number-- {
		var m move
		if err = f.readJSON(moveFile(number), &m); err == nil {
			places = append(places, m.From)
		}
		err = unlessLoss(err)
	}
	return places, err
}

// beginMove sets the place that the nodes must fetch from, and records the move there and in the folder.
func (f folder) beginMove(
	ctx context.Context, plan *config.Plan, setting *config.Archive, acceptLoss bool,
) (err error) {
	if setting.MovedFrom, err = f.placeInUse(ctx, plan, acceptLoss); err != nil {
		return err
	}
	last, err := f.lastMove()
	if err != nil && !archive.IsLoss(err) {
		return err
	}
	if objectstore.Same(setting.MovedFrom, setting.Location) { // The move is taken back.
		if setting.MovedFrom = ""; last != nil {
			setting.MovedFrom = last.From
		}
		return f.welcome()
	}
	if err := f.requireAllNodes(ctx, plan, setting.MovedFrom); err != nil {
		return err
	}
	if err := f.depart(ctx, plan.Map.ClusterId, setting.MovedFrom, setting.Location, acceptLoss); err != nil {
		return err
	}
	m := move{From: setting.MovedFrom, number: 1}
	if last != nil {
		m.number = last.number + 1
	}
	for _, node := range plan.Nodes {
		m.Nodes = append(m.Nodes, node.ID)
	}
	if m.Point, err = f.points().Newest(); err != nil {
		return err
	}
	return f.writeJSON(moveFile(m.number), m)
}

// requireAllNodes refuses a plan that lacks a node of the newest restore point, which would stay at the old place.
// The old place may have a newer point than the copy.
func (f folder) requireAllNodes(ctx context.Context, plan *config.Plan, from string) error {
	p, err := f.newestPoint()
	if store, unreadable := objectstore.Open(ctx, from); unreadable == nil {
		// An old place that cannot be read is for depart to refuse.
		old, _ := folder{store, f.generation}.newestPoint()
		if old != nil && old.Map.ClusterId == plan.Map.ClusterId && (p == nil || old.Number > p.Number) {
			p = old
		}
	}
	if err != nil || p == nil {
		return err
	}
	for _, node := range p.Map.Nodes {
		// The point may be a backup's, and so have a node that the plan has since dropped.
		known := slices.ContainsFunc(plan.Map.Nodes, func(n *apiv1.Node) bool { return n.Id == node.Id })
		if !node.Removed && !known && plan.Node(node.Name) == nil {
			return fmt.Errorf("this directory lacks the cluster's node %s; use a current copy of it", node.Name)
		}
	}
	return nil
}

// placeInUse returns where the nodes write, which is not yet the plan's location if none has been restarted since
// the last move. If that location is gone, the folder may be a copy of it, and can then say how far the move was.
func (f folder) placeInUse(ctx context.Context, plan *config.Plan, acceptLoss bool) (string, error) {
	old := plan.Description.Archive
	if old.MovedFrom == "" {
		return old.Location, nil
	}
	var stage moveStage
	store, unreadable := objectstore.Open(ctx, old.Location)
	if unreadable == nil {
		_, unreadable = newestGeneration(store)
	}
	if unreadable == nil {
		stage, unreadable = folder{store, f.generation}.stageOfMove(old.MovedFrom)
	}
	if unreadable == nil && stage == unrecorded {
		stage = finished // An earlier release made that move.
	} else if unreadable != nil {
		stage, _ = f.stageOfMove(old.MovedFrom)
		// A copy may be older than the nodes' arrival at a place that is only out of reach.
		if stage != finished && (stage != notBegun || !errors.Is(unreadable, errNoArchive)) {
			stage = unrecorded
		}
	}
	switch {
	case stage == finished:
		return old.Location, nil
	case stage == underWay:
		return "", fmt.Errorf("finish the move to %s first; `rootfence archive check` says what it lacks", old.Location)
	case stage == notBegun || acceptLoss:
		return old.MovedFrom, nil
	}
	return "", fmt.Errorf("cannot tell whether the nodes have written to %s (%w); bring that place back or, if it is "+
		"gone, add --accept-loss, and they will fetch only from %s", old.Location, unreadable, old.MovedFrom)
}

type moveStage int

const (
	unrecorded moveStage = iota
	notBegun
	underWay
	finished
)

func (f folder) stageOfMove(from string) (moveStage, error) {
	m, err := f.lastMove()
	if err != nil || m == nil || m.From != from {
		return unrecorded, err
	}
	// A node that was added during the move is not in its list, and writes to the new place from its start.
	files, listErr := f.store.List(f.name(movesFolder))
	begun := slices.ContainsFunc(files, func(name string) bool { return strings.HasPrefix(name, m.arrivalsPrefix()) })
	p, err := f.newestPoint()
	switch err = errors.Join(err, listErr); {
	case err != nil:
		return unrecorded, err
	case !begun && (p == nil || p.Number <= m.Point):
		return notBegun, nil
	case p != nil && f.checkMove(p) == nil:
		return finished, nil
	}
	return underWay, nil
}

// arrivals returns those of the move's nodes, and of any others.
func (f folder) arrivals(m *move, others ...topology.NodeID) (map[topology.NodeID]arrival, error) {
	arrivals := map[topology.NodeID]arrival{}
	for _, node := range slices.Concat(m.Nodes, others) {
		var a arrival
		if err := f.readJSON(m.arrivalFile(node), &a); err == nil {
			arrivals[node] = a
		} else if !archive.IsLoss(err) {
			return nil, err
		}
	}
	return arrivals, nil
}

// followMove runs until the node needs nothing more from the archive's old place. It fetches at once, and again
// when the last node has arrived or has been removed, since until then that may write there.
func (k *Keeper) followMove(ctx context.Context, current func() *topology.Map, log *slog.Logger) {
	fetched := false
	for failures := 0; k.node.Archive.MovedFrom != ""; {
		m := current()
		last, err := k.arrive(m)
		if !fetched || last {
			err = errors.Join(err, k.fetchPacks(ctx, m, log))
			fetched = fetched || err == nil
		}
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			failures++
			log.Warn("cannot finish the move from the archive's old place", "error", err)
		case last:
			log.Info("this node needs nothing more from the archive's old place")
			return
		}
		pause.For(ctx, min(moveRetry, arrivalsInterval<<min(failures, 5)))
	}
}

// arrive records the node's first arrival, and reports that no node is left at the old place, as far as it can tell.
// A node whose settings are from before the last move has not arrived.
func (k *Keeper) arrive(layout *topology.Map) (all bool, err error) {
	f := folder{k.claimed(), k.folder.generation}
	m, err := f.lastMove()
	if err != nil || m == nil || m.From != k.node.Archive.MovedFrom {
		return err == nil, err
	}
	arrivals, err := f.arrivals(m, k.node.ID)
	if _, arrived := arrivals[k.node.ID]; err == nil && !arrived {
		var a arrival
		if a.Point, err = f.points().Newest(); err == nil {
			arrivals[k.node.ID], err = a, f.writeJSON(m.arrivalFile(k.node.ID), a)
		}
	}
	return err == nil && len(m.absent(layout, arrivals)) == 0, err
}

// absent names the nodes that may still write to the old place. One that is in no group counts too, since
// repair or an operator can give it a replica at any time.
func (m *move) absent(layout *topology.Map, arrivals map[topology.NodeID]arrival) (names []string) {
	for _, id := range m.Nodes {
		if _, arrived := arrivals[id]; !arrived && !layout.Node(id).GetRemoved() {
			names = append(names, layout.NodeName(id))
		}
	}
	return names
}

// fetchPacks copies those that the node's groups wrote to the old place after the operator had copied that.
// Batches need no copy, since a group that misses one sweeps.
func (k *Keeper) fetchPacks(ctx context.Context, m *topology.Map, log *slog.Logger) error {
	old, err := objectstore.OpenForNode(ctx, k.node.Archive.MovedFrom)
	if err != nil {
		return err
	}
	switch r, err := (folder{old, k.folder.generation}).record(); {
	case errors.Is(err, archive.ErrMissing), err == nil && r.Cluster != m.Proto.ClusterId:
		log.Info("the archive's old place no longer has it; if `rootfence archive check` misses packs, " +
			"bring that place back and restart this node")
		return nil
	case err != nil:
		return err
	}
	for _, g := range k.node.Groups(m) {
		if err := copyFolder(ctx, old, k.claimed(), k.folder.name(g.Name, "packs")); err != nil {
			return err
		}
	}
	return nil
}

// checkMove returns an error unless the point names all that the cluster has written to the archive's old place.
func (f folder) checkMove(p *archive.Point) error {
	m, err := f.lastMove()
	if err != nil || m == nil {
		return err
	}
	arrivals, err := f.arrivals(m)
	if err != nil {
		return err
	}
	var arrived uint64
	for _, a := range arrivals {
		arrived = max(arrived, a.Point)
	}
	unfinished := "the move from " + m.From + " is not finished, so keep that place: "
	if absent := m.absent(p.Layout, arrivals); len(absent) > 0 {
		return fmt.Errorf("%s%s must yet be restarted with the new node.json, or removed if gone for good",
			unfinished, phrase.SomeOf(absent, strings.Clone))
	}
	// The groups may have been asked for the very next point before that arrival.
	for number := p.Number; number > arrived+1; number-- {
		later, err := f.points().Open(number, p.Keys)
		if err == nil && !slices.ContainsFunc(later.Positions, (*pb.GroupPosition).GetBehind) {
			return nil
		} else if err != nil && !archive.IsLoss(err) {
			return err
		}
	}
	return errors.New(unfinished + "no restore point has all that the groups wrote there yet; check again soon")
}
