package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/textfile"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

const (
	recordVersion = 1
	recordPrefix  = ".revoke-"
	recordSuffix  = ".json"
	// resumeWindow is how long running a command again plainly means going on with it.
	resumeWindow = 24 * time.Hour
	// maxRecordSize holds millions of epochs.
	maxRecordSize = 1 << 30
)

// record is a confirmed set, on disk.
type record struct {
	Version     int       `json:"version"`
	Cluster     string    `json:"cluster"`
	Reason      string    `json:"reason"`
	ConfirmedAt time.Time `json:"confirmedAt"`
	Finished    bool      `json:"finished"`
	Epochs      []Ref     `json:"epochs"`
	// Unreached names the shards that have not answered yet. Their roots join the set when they do.
	Unreached []string `json:"unreached,omitempty"`
	// Live has, while some are unreached, the epochs that were live. Their cuts give the time by the cluster's clock.
	Live []Ref `json:"live,omitempty"`
	// Replaced has the earlier sets of the same selection, which are still part of the incident.
	Replaced []Ref `json:"replaced,omitempty"`
	// Carrier is set for the stop of a carrier. Epochs is then empty until the cluster has answered.
	Carrier string `json:"carrier,omitempty"`
	// Unseen is set for a revoke that was sent without a preview. Epochs is then empty, as only the cluster knows them.
	Unseen *unseen `json:"unseen,omitempty"`
}

func (r record) everyEpoch() []Ref { return slices.Concat(r.Replaced, r.Epochs) }

// Request is a revoke as the operator asked for it.
type Request struct {
	Selection
	Reason string
	// Dir keeps the confirmed sets, one for each selection. If it is empty, none is kept.
	Dir string
	// Afresh means the epochs that are the newest now, whatever was confirmed before.
	Afresh bool
	// DryRun says that nothing will be revoked, so a key that may only read will do.
	DryRun bool
}

// goesOnWith reports that the request means the set of this earlier run for the same selection.
func (r Request) goesOnWith(earlier record) bool {
	return !r.Afresh && (!earlier.Finished || earlier.Reason == r.Reason)
}

func (r Request) resumes(earlier record) bool {
	return !earlier.Finished && earlier.Reason == r.Reason && time.Since(earlier.ConfirmedAt) < resumeWindow
}

// Plan is the fixed set of epochs that a request means.
type Plan struct {
	Epochs Epochs
	// ConfirmedAt is set if the set is that of an earlier run.
	ConfirmedAt time.Time
	// Resumes says that the earlier run is recent, has the same reason, and has an epoch that is not yet final.
	// Otherwise the operator may well believe that the newest epochs are being revoked.
	Resumes bool
	// LeftOut has the live epochs that the selection names now, and that the earlier run's set lacks.
	LeftOut Epochs
	// NotRevocable counts the unfinished epochs that match, and that the key may see but not revoke.
	NotRevocable int

	request Request
	record  record
	path    string
	// provisional says that the file is written before anything is known of the revoke, so that Refused takes it back.
	provisional bool
	// displaced is what such a file has replaced, or nil.
	displaced *record
	// patience is that of the next search.
	patience time.Duration
}

// NewPlan finds the set: that of an earlier run for the same selection, or else what matches now. It changes nothing.
func NewPlan(ctx context.Context, c *client.Client, request Request) (*Plan, error) {
	cluster := c.Map().ClusterId
	request.Reason = revocation.Reason(request.Reason)
	p := &Plan{request: request, patience: firstPatience}
	s, now, unreached, err := p.firstSearch(ctx, c)
	if err != nil {
		return nil, err
	}
	p.NotRevocable = s.notRevocable
	p.Epochs, p.path = now, filepath.Join(request.Dir, recordPrefix+request.digest(cluster)+recordSuffix)
	records, damaged, err := readRecords(request.Dir, cluster)
	if err == nil && !request.Afresh && slices.Contains(damaged, p.path) {
		err = errDamaged(p.path)
	}
	if err != nil {
		return nil, err
	}
	earlier, found := records[p.path]
	if found && request.goesOnWith(earlier) {
		if earlier, err = earlier.seen(ctx, c); err != nil {
			return nil, err
		}
		p.Resumes = request.resumes(earlier)
		return p, p.adopt(ctx, s, earlier, unreached)
	}
	if len(now) == 0 && p.NotRevocable > 0 {
		return nil, errNotRevocable(p.NotRevocable)
	}
	if len(now) == 0 {
		return nil, request.whyNothing(ctx, c)
	}
	// An epoch that an unseen revoke took stays in the incident. Afresh is the way out if that cannot be learnt.
	earlier, _ = earlier.seen(ctx, c)
	p.record = record{
		Version: recordVersion, Cluster: cluster, Reason: request.Reason, ConfirmedAt: time.Now().UTC(),
		Replaced: earlier.everyEpoch(), Unreached: unreached,
	}
	for _, r := range now {
		p.record.Epochs = append(p.record.Epochs, Ref{r.Root, r.Epoch})
		if IsLive(r) && len(unreached) > 0 {
			p.record.Live = append(p.record.Live, Ref{r.Root, r.Epoch})
		}
	}
	if request.Afresh {
		return p, nil
	}
	return p, p.checkOverlap(records)
}

// Reached is what a revoke would take now.
type Reached struct {
	Epochs Epochs
	// Unreached has the shards that did not answer, and may have more.
	Unreached []string
	// NotRevocable is as in a Plan.
	NotRevocable int
}

// Reach fails if the key may stop none of the epochs that it finds.
func (s Selection) Reach(ctx context.Context, c *client.Client) (Reached, error) {
	found, set, unreached, err := (&Plan{request: Request{Selection: s}, patience: firstPatience}).firstSearch(ctx, c)
	if err != nil {
		return Reached{}, err
	}
	if len(set) == 0 && found.notRevocable > 0 {
		return Reached{}, errNotRevocable(found.notRevocable)
	}
	return Reached{set, unreached, found.notRevocable}, nil
}

// firstSearch waits longer for silent shards if the others have nothing.
func (p *Plan) firstSearch(ctx context.Context, c *client.Client) (*search, Epochs, []string, error) {
	if p.request.List != nil {
		p.request.List.cluster = c.Map().ClusterId
	}
	s, now, unreached, err := p.search(ctx, c)
	for err == nil && len(now) == 0 && len(unreached) > 0 {
		if s.patience == CallTimeout {
			return nil, nil, nil, s.cause(unreached[0])
		}
		p.patience = CallTimeout
		s, now, unreached, err = p.search(ctx, c)
	}
	return s, now, unreached, err
}

// search waits twice as long as the last one, so that a shard that is only slow is reached in the end.
func (p *Plan) search(ctx context.Context, c *client.Client) (s *search, now Epochs, unreached []string, err error) {
	if s, err = newSearch(c, p.patience); err != nil {
		return nil, nil, nil, err
	}
	s.readOnly, p.patience = p.request.DryRun, min(2*p.patience, CallTimeout)
	now, unreached, err = s.find(ctx, p.request.Selection)
	return s, now, unreached, err
}

// adopt replaces what matches now with an earlier run's set.
func (p *Plan) adopt(ctx context.Context, s *search, earlier record, unreached []string) (err error) {
	now := p.Epochs
	p.record, p.ConfirmedAt = earlier, earlier.ConfirmedAt
	if p.Epochs, err = s.states(ctx, p.path, earlier.Epochs); err != nil {
		return err
	}
	// The cluster may have finished a revoke whose end no command has seen.
	if len(earlier.Unreached) == 0 && len(p.Epochs.Where(IsFinal)) == len(p.Epochs) {
		p.Resumes = false
	}
	p.LeftOut = now.Where(IsLive)
	return p.add(ctx, s, now, unreached)
}

// List is the one that the request names, or nil.
func (p *Plan) List() *List { return p.request.List }

// Unreached names the shards whose roots the set still lacks.
func (p *Plan) Unreached() []string { return p.record.Unreached }

// Include adds the epochs that the set lacks.
func (p *Plan) Include(more Epochs) {
	p.Epochs, p.record.Epochs = append(p.Epochs, more...).distinct(), nil
	for _, r := range p.Epochs {
		p.record.Epochs = append(p.record.Epochs, Ref{r.Root, r.Epoch})
	}
	inSet := p.Epochs.places()
	p.LeftOut = p.LeftOut.Where(func(r *apiv1.Revocation) bool {
		_, included := inSet[keyOf(r)]
		return !included
	}).distinct()
}

// Extend asks those shards again, and adds what they have to the set. Confirm it before it is revoked.
func (p *Plan) Extend(ctx context.Context, c *client.Client) (added int, err error) {
	s, now, unreached, err := p.search(ctx, c)
	if err != nil {
		unreached = p.record.Unreached
	}
	before := len(p.Epochs)
	if len(now) > 0 || err == nil {
		err = cmp.Or(err, p.add(ctx, s, now, unreached))
	}
	return len(p.Epochs) - before, err
}

func listOf(source string, refs []Ref) *List {
	l := &List{source: source}
	for _, ref := range refs {
		l.entries = append(l.entries, entry{text: ref.Root, epoch: ref.Epoch, exact: true, given: true})
	}
	return l
}

func errDamaged(path string) error {
	return fmt.Errorf("%s, the set of an earlier revoke, is unreadable or from a newer rootfence; "+
		"delete it, or give another --out", path)
}

// readRecords returns the clusters' records by path, and the paths of those that cannot be read.
func readRecords(dir string, clusters ...string) (records map[string]record, damaged []string, err error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	records = map[string]record{}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), recordPrefix) || !strings.HasSuffix(file.Name(), recordSuffix) {
			continue
		}
		var r record
		path := filepath.Join(dir, file.Name())
		text, err := textfile.Read(path, maxRecordSize)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Its revoke has just finished.
		}
		if err != nil || json.Unmarshal(text, &r) != nil || r.Version != recordVersion ||
			len(r.Epochs) == 0 && r.Carrier == "" && r.Unseen == nil {
			damaged = append(damaged, path)
		} else if slices.Contains(clusters, r.Cluster) {
			r.Reason = revocation.Reason(r.Reason) // An older program kept any secret in it.
			records[path] = r
		}
	}
	return records, damaged, nil
}

// checkOverlap catches a list that was edited between an interruption and the next run.
func (p *Plan) checkOverlap(records map[string]record) error {
	confirmed := map[string]uint32{}
	for _, r := range records {
		for _, ref := range r.Epochs {
			if !r.Finished && r.Reason == p.request.Reason {
				confirmed[ref.Root] = max(confirmed[ref.Root], ref.Epoch)
			}
		}
	}
	newer := p.Epochs.Where(func(r *apiv1.Revocation) bool {
		return IsLive(r) && confirmed[r.Root] > 0 && r.Epoch > confirmed[r.Root]
	})
	if len(newer) > 0 {
		return fmt.Errorf("an unfinished revoke with this reason took other roots, and of those it shares with this "+
			"one, %s began since; "+
			"leave those out, or add --afresh to revoke them too", newer.Some())
	}
	return nil
}

// Confirm makes the set durable. Call it before Revoke.
func (p *Plan) Confirm() error {
	text, err := json.Marshal(p.record)
	if err != nil || p.request.Dir == "" {
		return err
	}
	return atomicfile.Write(p.path, text, 0o600)
}

// Finish notes that every epoch is final. With keep, the same command goes on meaning the same set.
func (p *Plan) Finish(keep bool) error {
	p.record.Finished, p.record.Reason = true, p.request.Reason
	if keep || p.request.Dir == "" {
		return p.Confirm()
	}
	return os.RemoveAll(p.path)
}
