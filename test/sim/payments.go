package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/service"
	"github.com/rootfence/rootfence/test/sim/history"
)

// paymentService is the atomic service.
// Its result counts its effects, so that a state which has missed one, or seen one too many, gives itself away.
//
// An effect happens when the first replica applies its entry. A leader that runs the service ahead of its log only
// makes a draft. The draft leaves a mark in what it writes or says, by which the spy knows it in an entry.
type paymentService struct{ w *world }

// payment is one run of the service.
type payment struct {
	effect service.Effect
	count  uint64
}

var draftMark = regexp.MustCompile(`<draft (\d+)>`)

func (t paymentService) Apply(state service.State, effect service.Effect) ([]byte, error) {
	count, _ := binary.Uvarint(state.Get("count"))
	run, mark := payment{effect, count + 1}, ""
	state.Set("count", run.result())
	if w := t.w; w.applying != nil {
		w.applying.happened(run)
	} else {
		mark, w.drafts = fmt.Sprintf("<draft %d>", len(w.drafts)), append(w.drafts, run)
		state.Set(mark, nil)
	}
	if run.declined() {
		return nil, fmt.Errorf("declined%s", mark)
	}
	return run.result(), nil
}

func (p payment) result() []byte { return binary.AppendUvarint(nil, p.count) }

func (p payment) declined() bool { return string(p.effect.Payload) == history.Overdraft }

// noteDrafts takes an entry that is about to be applied.
func (s *spy) noteDrafts(entry replica.Entry) {
	var runs []payment
	for _, mark := range draftMark.FindAllSubmatch(entry.Data, -1) {
		number, _ := strconv.Atoi(string(mark[1]))
		runs = append(runs, s.process.w.drafts[number])
	}
	slices.SortFunc(runs, func(a, b payment) int { return cmp.Compare(a.effect.Sequence, b.effect.Sequence) })
	for _, run := range runs {
		s.happened(run)
	}
}

func (s *spy) happened(run payment) {
	w, f := s.process.w, s.facts
	w.history.Applied(payments, run.effect, run.result(), w.groups[w.shard(run.effect.Root)].renewedAt[s.group.ID])
	if run.effect.Sequence <= f.lastPayment {
		return // Another replica was first.
	}
	if run.count != f.paymentsMade+1 {
		history.Violate(history.OneLog, "row %d of %s counts itself as payment %d, after %d others",
			run.effect.Sequence, s.group.Name, run.count, f.paymentsMade)
	}
	f.lastPayment = run.effect.Sequence
	if !run.declined() {
		f.paymentsMade++
	}
}
