package riverguard

import (
	"bytes"
	"context"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/reason"
)

// A unique job stands for its duplicates too, whose parents may outlive its own. So its row keeps their carriers, as
// heirs, and the next heir takes the job over if its carrier ends before it has acted.
//
// An inserter adds its heir under the row's lock, and then checks that the job's carrier or an earlier heir has not
// ended. A worker cancels the job only if it has been refused, and then finds no heir waiting under the same lock.
// So either the worker sees the heir, or the insert fails.

// succession is the part of a job's metadata that is about its heirs. Only inserters write Heirs, which only grows,
// and only workers write Taken, so that neither undoes the other's write.
type succession struct {
	Heirs []carrier `json:"rootfence_heirs"`
	// Taken counts the heirs that have had their turn.
	Taken int `json:"rootfence_heirs_taken,omitempty"`
}

const heirsKey, takenKey = "rootfence_heirs", "rootfence_heirs_taken"

// maxHeirs bounds a row's metadata, all of which each new heir rewrites. A further duplicate leaves no heir, since to
// refuse it would fail the inserts of a job that many live parents share.
const maxHeirs = 200

// hasRoomFor lets the first maxHeirs parents leave an heir each, even if one of them has filled the row with carriers
// that were stopped. A row therefore has fewer than twice maxHeirs.
func (s succession) hasRoomFor(heir carrier) bool {
	parents := map[string]bool{}
	for _, c := range s.Heirs {
		parents[c.Parent] = true
	}
	return len(s.Heirs) < maxHeirs || len(parents) < maxHeirs && !parents[heir.Parent]
}

// noSteps clears River's record of a job's resumable steps.
const noSteps = `{"river:resumable_step": null, "river:resumable_cursor": null}`

// waiting returns the heirs that have not had their turn.
func (s succession) waiting() []carrier { return s.Heirs[min(s.Taken, len(s.Heirs)):] }

// waitingHeirs returns the heirs that may still take a job over.
func waitingHeirs(job *rivertype.JobRow) []carrier {
	var s succession
	if job.FinalizedAt != nil || json.Unmarshal(job.Metadata, &s) != nil {
		return nil
	}
	return s.waiting()
}

// addHeirs records the carrier of each duplicate in the row that stands for it.
func (all uniqueJobs) addHeirs(
	ctx context.Context, rows table,
	jobs []*riverdriver.JobInsertFastParams, results []*riverdriver.JobInsertFastResult,
) error {
	standing := map[string]*rivertype.JobRow{}
	for _, result := range results {
		if result.UniqueSkippedAsDuplicate && result.Job.FinalizedAt == nil {
			standing[string(result.Job.UniqueKey)] = result.Job
		}
	}
	for _, job := range jobs {
		if row := standing[string(job.UniqueKey)]; row != nil && all[job].fence != nil && row.Kind == job.Kind {
			if err := all[job].fence.addHeir(ctx, rows, row, job); err != nil {
				return err
			}
		}
	}
	return nil
}

// addHeir keeps one live carrier of each parent and root, since a stop of that parent takes them all.
func (f *Fence) addHeir(
	ctx context.Context, rows table, row *rivertype.JobRow, duplicate *riverdriver.JobInsertFastParams,
) error {
	own, _, err := readMetadata(row)
	if err != nil {
		return err
	}
	heir, _, err := readMetadata(&rivertype.JobRow{Metadata: duplicate.Metadata})
	if err != nil {
		return err
	}
	var s succession
	if err := json.Unmarshal(row.Metadata, &s); err != nil {
		return err
	}
	if !s.hasRoomFor(heir) {
		return nil
	}
	if known, err := f.hasStandIn(ctx, append([]carrier{own}, s.waiting()...), heir); known || err != nil {
		return err
	}
	if !isSameJSON(row.EncodedArgs, duplicate.EncodedArgs) {
		// An heir must not do what only the stopped parent has asked for.
		heir.Version, heir.Args = extendedVersion, duplicate.EncodedArgs
	}
	update, err := json.Marshal(succession{Heirs: append(s.Heirs, heir)})
	if err == nil {
		_, err = rows.merge(ctx, row.ID, update)
	}
	return err
}

// hasStandIn reports whether a row's carriers include the heir, or one of its parent and root that has not ended.
// Only the latest of those can be live, since each was added after the one before it had ended.
func (f *Fence) hasStandIn(ctx context.Context, kept []carrier, heir carrier) (bool, error) {
	if heir.ID != "" && slices.ContainsFunc(kept, func(c carrier) bool { return c.ID == heir.ID }) {
		return true, nil
	}
	for _, c := range slices.Backward(kept) {
		if c.Parent != heir.Parent || c.root() != heir.root() {
			continue
		}
		if c.Spawn != nil || c.Sealed == "" {
			return true, nil
		}
		ended, err := f.hasEnded(ctx, c)
		if err != nil {
			return false, inWorker(ctx, err)
		}
		return !ended, nil
	}
	return false, nil
}

// merge adds to a job's metadata. It waits for the row's lock, and returns the row as it is then.
func (t table) merge(ctx context.Context, id int64, metadata []byte) (*rivertype.JobRow, error) {
	return t.JobUpdate(ctx,
		&riverdriver.JobUpdateParams{ID: id, MetadataDoMerge: true, Metadata: metadata, Schema: t.schema})
}

func isSameJSON(a, b []byte) bool {
	var values [2]any
	for i, text := range [][]byte{a, b} {
		decoder := json.NewDecoder(bytes.NewReader(text))
		if decoder.UseNumber(); decoder.Decode(&values[i]) != nil {
			return false
		}
	}
	return reflect.DeepEqual(values[0], values[1])
}

// orHeir returns what River is to do with a job in place of the verdict, which may end it for a revoke or a stop.
// The delivery is nil if the job has no carrier yet.
func (f *Fence) orHeir(ctx context.Context, rows table, job *rivertype.JobRow, d *delivery, verdict error) error {
	if job.UniqueKey == nil || reason.Of(verdict) != reason.Revoked {
		return verdict
	}
	if !cancels(verdict) && !f.isStoppedInLastAttempt(ctx, job, d) {
		return verdict
	}
	row, err := rows.merge(ctx, job.ID, []byte("{}"))
	if err != nil {
		return river.JobSnooze(snooze)
	}
	var s succession
	if json.Unmarshal(row.Metadata, &s) != nil || s.Taken >= len(s.Heirs) {
		return verdict
	}
	if d != nil && d.began {
		// The job may have acted. Its next delivery learns that from the receipts.
		if f.Guard.CheckToken(ctx, d.keys.effect.Token) == nil {
			return verdict // The worker has met another carrier's revoke.
		}
		return river.JobSnooze(snooze)
	}
	// The last heir always gets its turn, since an inserter may have found it live after the row was read.
	for s.Taken < len(s.Heirs)-1 && f.isRevoked(ctx, s.Heirs[s.Taken]) {
		s.Taken++
	}
	heir := s.Heirs[s.Taken]
	if own, _, err := readMetadata(row); err != nil || !isSameJSON(own.argsIn(row), heir.argsIn(row)) {
		// The steps so far were done for other arguments.
		if _, err := rows.merge(ctx, job.ID, []byte(noSteps)); err != nil {
			return river.JobSnooze(snooze)
		}
	}
	_ = river.MetadataSet(ctx, takenKey, s.Taken+1) // It fails only outside a job.
	return changeCarrier(ctx, heir)
}

// isStoppedInLastAttempt reports whether the job's carrier was stopped during a run whose error River would not retry.
func (f *Fence) isStoppedInLastAttempt(ctx context.Context, job *rivertype.JobRow, d *delivery) bool {
	return d != nil && d.began && job.Attempt >= job.MaxAttempts &&
		reason.Of(f.Guard.CheckToken(ctx, d.keys.effect.Token)) == reason.Revoked
}

// isRevoked reports whether an heir is known to have been stopped or revoked.
func (f *Fence) isRevoked(ctx context.Context, heir carrier) bool {
	if heir.Spawn != nil {
		return false // Only its spawn can tell.
	}
	text, err := f.Guard.OpenToken(ctx, heir.Sealed)
	if err == nil {
		err = f.Guard.CheckToken(ctx, text)
	}
	return reason.Of(err) == reason.Revoked
}

// argsIn returns the arguments that the row's job runs with under this carrier.
func (c carrier) argsIn(row *rivertype.JobRow) []byte {
	if c.Args != nil {
		return c.Args
	}
	return row.EncodedArgs
}

// changeCarrier snoozes the job, so that its row names the new carrier before anything is done under it.
func changeCarrier(ctx context.Context, c carrier) error {
	if err := river.MetadataSet(ctx, CarrierKey, c); err != nil {
		return err
	}
	_ = river.MetadataSet(ctx, usedKeysKey, 0)
	return river.JobSnooze(0)
}
