package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// The index of cuts, from which incidents are put together. It is kept and stored along with the index by terms,
// as one record for each block that has a cut. Those records stay when their events leave for the archive.

const (
	// Revoke is the action of a cut. The event's target is ROOT/EPOCH, and its detail the reason.
	Revoke = "revoke"
	// LateStop is a like event for an epoch that had finished or expired when one of its carriers was stopped.
	LateStop = "late-stop"
	// PauseMs is the longest pause within an incident.
	PauseMs = int64(time.Hour / time.Millisecond)

	// Its keys under countPrefix: a full block's runs, and those of the last block as of a checkpoint.
	cutsKey     = "cuts"
	openCutsKey = "lastcuts"
	// A page ends with the block in which it reaches one of these.
	cutBlocksPerPage = 100
	runsPerPage      = 1000
)

func isCut(event *apiv1.AuditEvent) bool { return event.Action == Revoke || event.Action == LateStop }

// Tag stands for an actor and a reason in an incident's id.
func Tag(actor, reason string) string {
	sum := sha256.Sum256([]byte(actor + "\x00" + reason))
	return hex.EncodeToString(sum[:6])
}

// openRuns has the cuts of the block that is being filled.
type openRuns struct {
	pb.CutRuns
	// last has the newest run of each actor and reason.
	last map[[2]string]*pb.CutRun
}

func (l *Log) storedRuns(key string) []*pb.CutRun {
	var stored pb.CutRuns
	if err := store.Decode(l.counts.Get(key), &stored); err != nil {
		panic(err)
	}
	return stored.Runs
}

// startRuns takes up the runs of a block, which has none if it is new.
func (l *Log) startRuns(runs []*pb.CutRun) {
	l.cuts = &openRuns{CutRuns: pb.CutRuns{Runs: runs}, last: map[[2]string]*pb.CutRun{}}
	for _, run := range runs {
		l.cuts.last[[2]string{run.Actor, run.Reason}] = run
	}
}

func (o *openRuns) add(place uint64, cut *apiv1.AuditEvent) {
	key, at := [2]string{cut.Actor, cut.Detail}, cut.TimeMs
	run := o.last[key]
	if run == nil || at > run.LastMs+PauseMs || at < run.FirstMs-PauseMs {
		run = &pb.CutRun{Actor: cut.Actor, Reason: cut.Detail, FirstMs: at, LastMs: at}
		o.Runs, o.last[key] = append(o.Runs, run), run
	}
	run.FirstMs, run.LastMs = min(run.FirstMs, at), max(run.LastMs, at)
	run.Places, run.HasLateStop = append(run.Places, uint32(place)), run.HasLateStop || cut.Action == LateStop
}

func (l *Log) storeRuns(block uint64, full bool) {
	switch {
	case !full:
		l.counts.Put(openCutsKey, store.Encode(&l.cuts.CutRuns))
	case len(l.cuts.Runs) > 0:
		l.counts.Put(cutsKey+string(encode(block)), store.Encode(&l.cuts.CutRuns))
		l.startRuns(nil)
	}
}

// ReadCuts answers with the matching runs of the next blocks, going back in the log.
func (l *Log) ReadCuts(from *archive.Worker, request *pb.ListCuts, reply replica.Answer[*pb.CutRuns]) {
	page := l.listCuts(request)
	if !hasPlaces(page) {
		reply(page, nil)
		return
	}
	l.Read(from, &pb.ListAudit{After: page.Next * pageSize}, func(block *pb.AuditPage, err error) {
		if err == nil {
			err = completeRuns(page, request, block.Events)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		reply(page, nil)
	})
}

var errLostCut = reason.NotFound.Errorf("the archive has lost a part of the audit log that the answer needs; " +
	"`rootfence audit` shows what is left")

// completeRuns replaces the places of a page's runs with what the request asks of the cuts there.
func completeRuns(page *pb.CutRuns, request *pb.ListCuts, block []*apiv1.AuditEvent) error {
	for _, run := range page.Runs {
		if len(run.Places) > 0 {
			run.Cuts, run.LastMs = 0, run.FirstMs
		}
		for _, place := range run.Places {
			if int(place) >= len(block) || !isCut(block[place]) {
				return errLostCut
			}
			cut := block[place]
			if isTooLate(request, cut.TimeMs) || request.Exact && cut.TimeMs < request.SinceMs {
				continue
			}
			run.Cuts, run.LastMs = run.Cuts+1, max(run.LastMs, cut.TimeMs)
			if request.Epochs {
				slash := strings.LastIndexByte(cut.Target, '/')
				epoch, _ := strconv.ParseUint(cut.Target[slash+1:], 10, 32) // The shard wrote it.
				list := &run.Epochs
				if cut.Action == LateStop {
					list = &run.EndedFirst
				}
				*list = append(*list, &apiv1.RootEpoch{Root: cut.Target[:slash], Epoch: uint32(epoch)})
				if cut.Carrier != "" {
					run.LateCarriers = append(run.LateCarriers, cut.Carrier)
				}
			}
		}
		run.Places = nil
	}
	return nil
}

func isTooLate(request *pb.ListCuts, timeMs int64) bool {
	return request.UntilMs != 0 && timeMs >= request.UntilMs
}

func hasPlaces(page *pb.CutRuns) bool {
	return slices.ContainsFunc(page.Runs, func(run *pb.CutRun) bool { return len(run.Places) > 0 })
}

// listCuts gives a run its places if epochs are asked for, or if it ends too late. The page then ends with that run's
// block, which is its Next.
func (l *Log) listCuts(request *pb.ListCuts) *pb.CutRuns {
	defer l.counts.Trim()
	page := &pb.CutRuns{Next: uint64(len(l.newest)), Events: l.count}
	if request.Before > 0 {
		page.Next = min(page.Next, request.Before)
	}
	for blocks, runs := 0, 0; page.Next > 0 && blocks < cutBlocksPerPage && runs < runsPerPage; {
		page.Next--
		block, inBlock := page.Next, l.cuts.Runs
		if l.newest[block] < request.SinceMs {
			continue
		}
		if block != l.indexed/pageSize {
			inBlock = l.storedRuns(cutsKey + string(encode(block)))
		}
		blocks, runs = blocks+1, runs+len(inBlock)
		for _, run := range inBlock {
			if !selects(request, run) {
				continue
			}
			out := proto.CloneOf(run)
			out.Cuts, page.Runs = uint32(len(run.Places)), append(page.Runs, out)
			if !request.Epochs && !isTooLate(request, run.LastMs) {
				out.Places = nil
			}
		}
		if hasPlaces(page) {
			break
		}
	}
	return page
}

func selects(request *pb.ListCuts, run *pb.CutRun) bool {
	return run.LastMs >= request.SinceMs && !isTooLate(request, run.FirstMs) &&
		(!request.ByKeys || !revocation.IsUnattended(run.Actor)) &&
		Mentions(run.Actor, run.Reason, request.Contains) &&
		(request.Tag == "" || request.Tag == Tag(run.Actor, run.Reason))
}

// Mentions reports that the actor or the reason has the text, in any case.
func Mentions(actor, reason, text string) bool {
	has := func(in string) bool { return strings.Contains(strings.ToLower(in), strings.ToLower(text)) }
	return text == "" || has(actor) || has(reason)
}
