package main

import (
	"encoding/hex"
	"maps"
	"slices"
)

// judgeGround checks that what a row stands on was really declared or said.
func (j *adapterJudgement) judgeGround(r row) {
	if r.Declaration != "" {
		j.count("rows that stand on "+r.Declaration, 1)
		tooEarly := r.Service == crm && j.ends[r.under] < j.declaredAt
		declared := isDeclared(r.Service, r.Declaration) || r.Service == depot && r.Declaration == declared500
		if !declared || tooEarly || r.Declaration == declaredTime && r.Outcome != unknown {
			j.flag(groundsAreTrue, "nobody had declared what this row stands on: %v", r.Receipt)
		}
	}
	said := j.settlements[r.AttemptId]
	if r.SettledBy != "" {
		j.count("rows that a person settled as "+r.Outcome, 1)
		if said == nil || !slices.Contains(said.proposed, r.Outcome) || r.SettledBy != person ||
			r.Note != noteFor(r.AttemptId) {
			j.flag(groundsAreTrue, "nobody said what this row stands on: %v", r.Receipt)
		} else if j.ends[r.under] < said.sent {
			j.flag(acknowledgementWaits, "%s ended before a person settled %s", r.under, r.AttemptId)
		}
	}
	if said != nil && said.receipt != nil && (said.receipt.Id != r.Id || said.receipt.Outcome != r.Outcome) {
		j.flag(settlementsAreFinal, "a person got %v, and the row is %v", said.receipt, r.Receipt)
	}
}

// judgeGrounds holds a certificate's grounds against the ledger, and against what people settled as failed.
func (j *adapterJudgement) judgeGrounds(e *epoch) {
	unlisted := map[ground]uint64{}
	for _, r := range e.ledger {
		if r.SettledBy != "" {
			unlisted[ground{r.Service, r.Outcome, "", r.Carrier, r.SettledBy, r.Note}]++
		} else if r.Declaration != "" {
			unlisted[ground{Service: r.Service, Outcome: r.Outcome, Declaration: r.Declaration}]++
		}
	}
	for _, said := range j.settlements {
		if r := said.receipt; r.GetOutcome() == failed && r.SettledBy != "" && j.epoch(r.Root, r.Epoch) == e {
			unlisted[ground{r.Service, failed, "", r.Carrier, r.SettledBy, r.Note}]++
			j.count(failedOnWordCount, 1)
		}
	}
	// Past 100 notes in a leaf, a person's settlements are counted with no carrier or note.
	const notesInALeaf = 100
	noted, unnoted := map[string]int{}, map[ground]uint64{}
	for _, g := range e.final().Grounds {
		switch {
		case g.SettledBy != "" && g.Note == "":
			unnoted[g.ground] += g.Count
		case unlisted[g.ground] < g.Count:
			j.flag(groundsAreTrue, "%s lists %+v, and the record has %d", e, g, unlisted[g.ground])
		default:
			unlisted[g.ground] -= g.Count
			noted[g.Service]++
		}
	}
	rest := map[ground]uint64{}
	for g, n := range unlisted {
		if n > 0 && (g.SettledBy == "" || noted[g.Service] < notesInALeaf) {
			j.flag(groundsAreTrue, "%s leaves out %d settlements that stand on %+v", e, n, g)
		} else if n > 0 {
			rest[ground{Service: g.Service, Outcome: g.Outcome, SettledBy: g.SettledBy}] += n
		}
	}
	if !maps.Equal(rest, unnoted) {
		j.flag(groundsAreTrue, "%s counts %v without their notes, and the record has %v", e, unnoted, rest)
	}
}

func (j *adapterJudgement) judgeRevisions(e *epoch) {
	byNumber := map[uint32]*statement{0: e.final()}
	for _, s := range e.revisions {
		if other := byNumber[s.Revision]; other != nil && other.bytes != s.bytes {
			j.flag(certificatesAreStable, "%s has two certificates of revision %d", e, s.Revision)
		}
		byNumber[s.Revision] = s
	}
	for number, s := range byNumber {
		if number == 0 {
			continue
		}
		j.count(revisionsCount, 1)
		last := byNumber[number-1]
		if last == nil || s.Follows != hex.EncodeToString(last.bytes[:]) || len(s.Carriers) != len(last.Carriers) ||
			slices.ContainsFunc(last.Amendments, func(a amendment) bool { return !slices.Contains(s.Amendments, a) }) {
			j.flag(amendmentsFollow, "revision %d of %s does not follow the one before", number, e)
			continue
		}
		j.judgeRevision(e, s)
	}
	for attempt, a := range j.amendments {
		if j.rows[attempt].under == e && !slices.Contains(e.newest().Amendments, a) {
			j.flag(amendmentsFollow, "the newest certificate of %s lacks %+v", e, a)
		}
	}
}

func (j *adapterJudgement) judgeRevision(e *epoch, s *statement) {
	sums, _ := tally(e.ledger)
	for _, a := range s.Amendments {
		if r := j.rows[a.AttemptID]; a != j.amendments[a.AttemptID] || r.under != e || r.Outcome != unknown {
			j.flag(amendmentsFollow, "%s has the amendment %+v, of the row %v", e, a, r.Receipt)
		}
		sum := sums[a.Carrier]
		sum.Unknown--
		sum.add(a.Outcome, 1)
		sums[a.Carrier] = sum
	}
	verdict := s.cleanVerdict()
	for i, entry := range s.Carriers {
		first := e.final().Carriers[i]
		if entry.counts != sums[entry.ID] || !j.bucketFits(e, entry, entry.counts) ||
			first.Unknown == 0 && entry != first {
			j.flag(amendmentsFollow, "revision %d of %s has %+v, which was %+v", s.Revision, e, entry, first)
		}
		if entry.Bucket == bucketIndeterminate {
			verdict = bucketIndeterminate
		} else if first.Bucket == bucketIndeterminate {
			j.count(amendedCarriersCount, 1)
		}
		if c := j.carrier(entry.ID); c != nil && (entry.Bucket == bucketAccepted || entry.Bucket == bucketRejected) {
			j.judgeSettled(e, c, j.ends[e])
		}
	}
	if s.Verdict != verdict {
		j.flag(amendmentsFollow, "revision %d of %s is %s, and should be %s", s.Revision, e, s.Verdict, verdict)
	}
}

// judgeSigners finds a retired key that has signed for a later revoke.
func (j *adapterJudgement) judgeSigners(e *epoch) {
	old := slices.ContainsFunc(e.final().signers, func(id string) bool {
		return slices.Contains(j.rotation.oldSigners, id)
	})
	switch {
	case old && e.cutSent > j.rotation.finished:
		j.flag(rotatedKeysEnd, "%s was cut after the rotation, and is signed by %v", e, e.final().signers)
	case old:
		j.count(oldSignerCount, 1)
	default:
		j.count(newSignerCount, 1)
	}
}
