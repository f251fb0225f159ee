package generations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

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

const movesFolder = "_moves"

// move is _moves/NUMBER.json. The newest is the one that counts.
type move struct {
	From  string            `json:"from"`
	Nodes []topology.NodeID `json:"nodes"`

	number uint64
}

// arrival is _moves/NUMBER-NODE.json, which says that the node writes to the old place no more.
type arrival struct {
	// Point is the newest restore point that the new place had by then.
	Point uint64 `json:"point"`
}

func moveFile(number uint64) string { return fmt.Sprintf("%s/%012d.json", movesFolder, number) }

func (m *move) arrivalFile(node topology.NodeID) string {
	return fmt.Sprintf("%s/%012d-%d.json", movesFolder, m.number, node)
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

func (f folder) recordMove(setting *config.Archive, plan *config.Plan) error {
	last, err := f.highestNumber(movesFolder)
	if err != nil {
		return err
	}
	m := move{From: setting.MovedFrom}
	for _, node := range plan.Nodes {
		m.Nodes = append(m.Nodes, node.ID)
	}
	return f.writeJSON(moveFile(last+1), m)
}

// followMove runs until the node needs nothing more from the archive's old place.
func (k *Keeper) followMove(ctx context.Context, current func() *topology.Map, log *slog.Logger) {
	for failures := 1; k.node.Archive.MovedFrom != ""; failures++ {
		err := errors.Join(k.arrive(), k.fetchPacks(ctx, current(), log))
		if err == nil || ctx.Err() != nil {
			return
		}
		log.Warn("cannot finish the move from the archive's old place", "error", err)
		if !pause.For(ctx, min(moveRetry, watchInterval<<min(failures, 6))) {
			return
		}
	}
}

// arrive keeps the node's first arrival. A node whose settings are from before the last move has not arrived.
func (k *Keeper) arrive() error {
	f := folder{k.groups.Store, k.folder.generation}
	m, err := f.lastMove()
	if err != nil || m == nil || m.From != k.node.Archive.MovedFrom {
		return err
	}
	var a arrival
	if err := f.readJSON(m.arrivalFile(k.node.ID), &a); !archive.IsLoss(err) {
		return err
	}
	if a.Point, err = f.points().Newest(); err != nil {
		return err
	}
	return f.writeJSON(m.arrivalFile(k.node.ID), a)
}

// fetchPacks copies those that the node's groups wrote to the old place after the operator had copied that.
// The last member of a group to restart finds them all. Batches need no copy, since a group that misses one sweeps.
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
		if err := copyFolder(ctx, old, k.groups.Store, k.folder.name(g.Name, "packs")); err != nil {
			return err
		}
	}
	log.Info("this node needs nothing more from the archive's old place")
	return nil
}

// checkMove returns an error unless the point names all that the cluster has written to the archive's old place.
func (f folder) checkMove(p *archive.Point) error {
	m, err := f.lastMove()
	if err != nil || m == nil {
		return err
	}
	var arrived uint64
	var absent []string
	for _, node := range p.Map.Nodes {
		var a arrival
		if !slices.Contains(m.Nodes, topology.NodeID(node.Id)) {
			continue
		} else if err := f.readJSON(m.arrivalFile(topology.NodeID(node.Id)), &a); archive.IsLoss(err) {
			absent = append(absent, node.Name)
		} else if err != nil {
			return err
		}
		arrived = max(arrived, a.Point)
	}
	unfinished := "the move from " + m.From + " is not finished, so keep that place: "
	if len(absent) > 0 {
		return fmt.Errorf("%s%s must yet be restarted with the new node.json and this release", unfinished,
			phrase.SomeOf(absent, strings.Clone))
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
