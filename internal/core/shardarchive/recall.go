package shardarchive

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
)

// This file is the leader's side of a recall. Rebinds, and spawns under other roots, make an epoch larger than any
// entry, so it comes back in pieces. Each waits for the one before it, which leaves room for cuts.

const (
	recallPieceBytes = 512 << 10
	// A revoke of a few ended epochs waits up to revokePatience to learn who revoked them first.
	revokePatience, recallsPerRevoke = 2 * time.Second, 16
)

// recall calls then once the epoch is back, or that has failed.
func (a *Archivist) recall(root ident.Root, then func()) {
	record := a.mover.shard.Record(root)
	if !record.IsTombstone() || len(a.recalls) >= maxWanted || len(a.recalls[root]) >= maxWanted {
		then()
		return
	}
	if a.recalls[root] = append(a.recalls[root], then); len(a.recalls[root]) > 1 {
		return
	}
	finish := func() {
		waiting := a.recalls[root]
		delete(a.recalls, root)
		for _, then := range waiting {
			then()
		}
	}
	a.read(record, func(epoch *pb.ArchivedEpoch, err error) {
		a.mover.givenUp = slices.DeleteFunc(a.mover.givenUp, func(other ident.Root) bool { return other == root })
		if archive.IsGivenUp(err) {
			a.mover.givenUp = append(a.mover.givenUp[max(len(a.mover.givenUp)+1-maxWanted, 0):], root)
		}
		if err != nil {
			finish()
			return
		}
		keepMarks(record, epoch.Record)
		var entries []*pb.ArchiveEntry
		pieceBytes := cmp.Or(int(a.config.BatchBytes), recallPieceBytes)
		a.leader.Offload(replica.Normal, func() { entries = recallEntries(epoch, pieceBytes) }, func() {
			a.proposeInTurn(entries, finish)
		})
	})
}

// keepMarks copies the marks of calls that may still land. A restore adds some that the archive's copy lacks.
func keepMarks(tombstone, whole *pb.RootRecord) {
	for _, mark := range tombstone.Holdings {
		whole.EditHolding(mark.Ordinal).Abandoned = true
	}
}

func (a *Archivist) proposeInTurn(entries []*pb.ArchiveEntry, done func()) {
	if len(entries) == 0 || a.leader.LowOnDisk() {
		done()
		return
	}
	a.Propose(entries[0], func() { a.proposeInTurn(entries[1:], done) })
}

// recallEntries returns the entries that bring an epoch back. It uses the epoch up.
func recallEntries(epoch *pb.ArchivedEpoch, pieceBytes int) (entries []*pb.ArchiveEntry) {
	for _, h := range epoch.Record.Holdings {
		// Only an earlier generation's copy has holders, and those ended with it. releaseOfEnded answers releases.
		h.ReboundTo, h.Holders, h.Released, h.Named = append(h.ReboundTo, h.Holders...), nil, nil, nil
	}
	epoch.Detail = nil
	children := epoch.Children
	epoch.Children = nil
	for rest, last := store.Encode(epoch), false; !last; {
		piece := &pb.RecallPiece{Root: epoch.Root, Number: uint32(len(entries))}
		size := min(len(rest), pieceBytes)
		piece.Part, rest = rest[:size], rest[size:]
		for ; len(children) > 0 && size < pieceBytes; children = children[1:] {
			piece.Children, size = append(piece.Children, children[0]), size+proto.Size(children[0])
		}
		last = len(rest)+len(children) == 0
		piece.Last = last
		entries = append(entries, &pb.ArchiveEntry{RecallPiece: store.Encode(piece)})
	}
	return entries
}

// RecallFor reports whether the request meets tombstones. It then calls serve once they are recalled, or that
// has failed. A request with several callers' calls never waits: the live ones must not wait for the archive.
func (a *Archivist) RecallFor(request proto.Message, serve func()) bool {
	if !a.mover.Stream.Started() {
		return false
	}
	roots := a.rootsNeededBy(request)
	if !slices.ContainsFunc(roots, func(root ident.Root) bool { return a.mover.shard.Record(root).IsTombstone() }) {
		return false
	}
	for _, root := range roots {
		a.needed[root]++
	}
	served := false
	serveOnce := func() {
		if !served {
			served = true
			serve()
		}
	}
	if _, isRevoke := request.(*pb.Cut); isRevoke {
		a.role.After(revokePatience, serveOnce)
	}
	recalled := archive.Gather(len(roots), func(error) {
		for _, root := range roots {
			if a.needed[root]--; a.needed[root] == 0 {
				delete(a.needed, root)
			}
		}
		serveOnce()
	})
	for _, root := range roots {
		a.recall(root, func() { recalled(nil) })
	}
	return true
}

func (a *Archivist) rootsNeededBy(request proto.Message) (roots []ident.Root) {
	switch r := request.(type) {
	case *pb.Authorize:
		// An epoch's issuer may use it without the first epoch, which only CheckHere asks for.
		return []ident.Root{ident.NewRoot(r.Root, r.AfterEpoch), ident.NewRoot(r.Root, r.AfterEpoch+1)}
	case *pb.Cut:
		return a.withUnknownRevoker(r.Roots)
	case *pb.Enroll:
		return []ident.Root{ident.Root(r.Root)}
	case *pb.StopCarrier:
		root := ident.Root(r.Root)
		record := a.mover.shard.Record(root)
		if root == ident.CarrierFromKey(r.Carrier).Birth || record.GetForced() {
			return []ident.Root{root}
		}
	case *pb.Spawns:
		if spawns.Count(r) == 1 {
			if all, ok := spawns.Read(r); ok {
				return []ident.Root{all[0].Parent.Birth}
			}
		}
	case *pb.Adopts:
		if len(r.Adopts) == 1 {
			return []ident.Root{ident.Root(r.Adopts[0].Root)}
		}
	case *pb.Rebinds:
		if len(r.Rebinds) == 1 {
			for _, key := range r.Rebinds[0].Carriers {
				roots = append(roots, ident.CarrierFromKey(key).Birth)
			}
		}
	}
	return slices.Compact(roots)
}

// withUnknownRevoker returns the restored epochs whose tombstones, being from before version 7, do not say whether a
// key had revoked them. It returns none if the revoke has other work to do, which must not wait for the archive.
func (a *Archivist) withUnknownRevoker(keys [][]byte) (roots []ident.Root) {
	if len(keys) > recallsPerRevoke {
		return nil
	}
	for _, key := range keys {
		switch record := a.mover.shard.Record(ident.Root(key)); {
		case !record.GetFinal():
			return nil
		case record.IsTombstone() && record.Loss != nil && !record.Unattended && !record.RevokeLogged:
			roots = append(roots, ident.Root(key))
		}
	}
	return roots
}
