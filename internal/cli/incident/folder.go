package incident

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
)

const (
	finalSuffix = ".dsse.json"
	// provisionalSuffix keeps a certificate that will still change out of *.dsse.json.
	provisionalSuffix = ".provisional.json"
	// keptSuffix takes the start of a displaced file's digest.
	keptSuffix = ".kept-%.16s.json"
)

func fetchEnvelope(ctx context.Context, c *client.Client, epoch *apiv1.Revocation) ([]byte, error) {
	response, err := Patiently(ctx, c.GetCertificate, refOf(epoch))
	if err != nil {
		return nil, fmt.Errorf("fetching the certificate of %s: %w", Name(epoch), err)
	}
	return []byte(response.Envelope), nil
}

// streamEnvelopes passes the certificates of final epochs to take, many at once. It gives up when none comes for long.
func streamEnvelopes(
	ctx context.Context, c *client.Client, set Epochs, take func(*apiv1.Revocation, []byte) error,
) error {
	epochs := make(map[Ref]*apiv1.Revocation, len(set))
	for _, r := range set {
		epochs[Ref{r.Root, r.Epoch}] = r
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(callsAtOnce)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := time.AfterFunc(CallTimeout, cancel)
	defer idle.Stop()
	err := c.Certificates(ctx, set.refs(), func(got *apiv1.StreamedCertificate) error {
		workers.Go(func() error { return take(epochs[Ref{got.Root, got.Epoch}], got.Envelope) })
		idle.Reset(CallTimeout)
		return nil
	})
	if err != nil {
		err = fmt.Errorf("fetching the certificates of %s: %w", set.Some(), err)
	}
	return cmp.Or(workers.Wait(), err)
}

// Fetch returns an epoch's certificate, once it is verified and known to be that epoch's.
func Fetch(
	ctx context.Context, c *client.Client, trust *certificate.Trust, epoch *apiv1.Revocation,
) ([]byte, *certificate.Certificate, error) {
	envelope, err := fetchEnvelope(ctx, c, epoch)
	if err != nil {
		return nil, nil, err
	}
	return verifyFetched(envelope, trust, epoch)
}

// Revision is the number of one of an epoch's final certificates.
type Revision uint32

// Fetch is the package's Fetch, for that revision in place of the newest.
func (n Revision) Fetch(
	ctx context.Context, c *client.Client, trust *certificate.Trust, epoch *apiv1.Revocation,
) ([]byte, *certificate.Certificate, error) {
	request := &apiv1.GetCertificateRevisionRequest{Root: epoch.Root, Epoch: epoch.Epoch, Revision: uint32(n)}
	response, err := Patiently(ctx, c.GetCertificateRevision, request)
	if err != nil {
		return nil, nil, fmt.Errorf("fetching the certificate of %s: %w", Name(epoch), err)
	}
	return verifyFetched([]byte(response.Envelope), trust, epoch)
}

func verifyFetched(
	envelope []byte, trust *certificate.Trust, epoch *apiv1.Revocation,
) ([]byte, *certificate.Certificate, error) {
	verified, err := certificate.Verify(envelope, trust)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("the certificate of %s was not kept; "+
			"check that the trust file is the cluster's newest: %w", Name(epoch), err)
	case verified.Root != epoch.Root || verified.Epoch != epoch.Epoch || IsFinal(epoch) && !verified.Final:
		return nil, nil, fmt.Errorf("the cluster gave a certificate for %s that is another epoch's, or is no longer "+
			"final; see `rootfence status`", Name(epoch))
	}
	return envelope, verified, nil
}

// Saved is a certificate on disk.
type Saved struct {
	Root    string              `json:"root"`
	Epoch   uint32              `json:"epoch"`
	Final   bool                `json:"final"`
	Verdict certificate.Verdict `json:"verdict"`
	Counts  certificate.Counts  `json:"counts"`
	File    string              `json:"file"`
	// LastSeal is the id of the newest seal before its cut, if there was one.
	LastSeal string `json:"lastSeal,omitempty"`
	// Kept has the new names of other certificates that the directory held for this root and epoch.
	Kept []string `json:"kept,omitempty"`
	// Summary is for certificate.Total.
	Summary certificate.Summary `json:"-"`
}

// Folder is a directory of certificates, one for each epoch.
type Folder struct {
	Dir   string
	Trust *certificate.Trust
	saved map[Ref]*Saved
	// received has the final certificates that came with the last Revoke.
	received map[Ref][]byte
}

// Save fetches, verifies and writes the certificates of epochs that are cut, except the final ones that it has
// written before.
func (f *Folder) Save(ctx context.Context, c *client.Client, set Epochs) error {
	due := set.Where(func(r *apiv1.Revocation) bool {
		saved := f.saved[Ref{r.Root, r.Epoch}]
		return !IsLive(r) && (saved == nil || !saved.Final)
	})
	var mu sync.Mutex
	var written []*Saved
	save := func(epoch *apiv1.Revocation, envelope []byte) error {
		saved, err := f.save(epoch, envelope)
		mu.Lock()
		defer mu.Unlock()
		written = append(written, saved)
		return err
	}
	received := func(r *apiv1.Revocation) []byte { return f.received[Ref{r.Root, r.Epoch}] }
	streamed := due.Where(func(r *apiv1.Revocation) bool { return IsFinal(r) && received(r) == nil })
	others := due.Where(func(r *apiv1.Revocation) bool { return IsPending(r) || received(r) != nil })
	err := streamEnvelopes(ctx, c, streamed, save)
	if err == nil {
		err = each(ctx, len(others), func(ctx context.Context, i int) (err error) {
			envelope := received(others[i])
			if envelope == nil {
				envelope, err = fetchEnvelope(ctx, c, others[i])
			}
			if err != nil {
				return err
			}
			return save(others[i], envelope)
		})
	}
	if f.saved == nil {
		f.saved = map[Ref]*Saved{}
	}
	for _, s := range written {
		if s != nil {
			if earlier := f.saved[Ref{s.Root, s.Epoch}]; earlier != nil {
				s.Kept = append(earlier.Kept, s.Kept...)
			}
			f.saved[Ref{s.Root, s.Epoch}] = s
		}
	}
	return err
}

// SaveSeals follows Save, and writes the certificates of the seals that those of the set lead to. It returns the seals.
func (f *Folder) SaveSeals(ctx context.Context, c *client.Client, set Epochs) (seals Epochs, _ error) {
	for _, saved := range f.Saved(set) {
		for ref := (Ref{saved.LastSeal, 1}); ref.Root != "" && f.saved[ref] == nil; ref.Root = f.saved[ref].LastSeal {
			seal := &apiv1.Revocation{Root: ref.Root, Epoch: ref.Epoch}
			envelope, err := fetchEnvelope(ctx, c, seal)
			if err == nil {
				f.saved[ref], err = f.save(seal, envelope)
			}
			if err != nil {
				return nil, err
			}
			seals = append(seals, seal)
		}
	}
	return seals, nil
}

func (f *Folder) save(epoch *apiv1.Revocation, envelope []byte) (*Saved, error) {
	_, verified, err := verifyFetched(envelope, f.Trust, epoch)
	if err != nil {
		return nil, err
	}
	final := filepath.Join(f.Dir, certificate.FileName(keyOf(epoch)))
	stem := strings.TrimSuffix(final, finalSuffix)
	path, provisional := final, stem+provisionalSuffix
	if !verified.Final {
		path = provisional
	}
	var kept []string
	for _, displaced := range []string{final, provisional} {
		old, err := os.ReadFile(displaced)
		if errors.Is(err, fs.ErrNotExist) || err == nil && (bytes.Equal(old, envelope) || f.leadsTo(old, verified)) {
			continue
		}
		isPremature := displaced == final && !verified.Final
		if err == nil && isPremature && f.isFrom(old, verified.Cluster) {
			continue // Another command has seen the epoch end since this certificate was fetched.
		}
		name := stem + fmt.Sprintf(keptSuffix, certificate.EnvelopeDigest(old))
		if err == nil {
			err = atomicfile.Write(name, old, 0o644)
		}
		if err != nil {
			return nil, fmt.Errorf("%s was left as it is, since no copy of it could be kept: %w", displaced, err)
		}
		kept = append(kept, name)
		if isPremature { // Under that name it would pass for proof that this epoch has stopped.
			if err := os.Remove(final); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	if err := atomicfile.Write(path, envelope, 0o644); err != nil {
		return nil, err
	}
	if verified.Final {
		if err := os.Remove(provisional); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return &Saved{
		Root: epoch.Root, Epoch: epoch.Epoch, Final: verified.Final, Verdict: verified.Verdict, Counts: verified.Counts,
		File: path, Kept: kept, LastSeal: verified.Seals.LastID(), Summary: verified.Summary(),
	}, nil
}

// leadsTo reports that an envelope is an earlier form of the certificate. Any other may be the only copy of what
// a lost cluster knew, since a file's name has no cluster in it.
func (f *Folder) leadsTo(envelope []byte, next *certificate.Certificate) bool {
	if next.Follows == certificate.EnvelopeDigest(envelope) {
		return true
	}
	old, err := certificate.Verify(envelope, f.Trust)
	return err == nil && !old.Final && old.Cluster == next.Cluster
}

func (f *Folder) isFrom(envelope []byte, cluster string) bool {
	old, err := certificate.Verify(envelope, f.Trust)
	return err == nil && old.Cluster == cluster
}

// Saved returns what Save has written for the set, in its order.
func (f *Folder) Saved(set Epochs) []*Saved {
	found := []*Saved{}
	for _, r := range set {
		if s := f.saved[Ref{r.Root, r.Epoch}]; s != nil {
			found = append(found, s)
		}
	}
	return found
}

// ConfirmedIn returns the list of every epoch of the cluster that a revoke has confirmed in the directory.
// With the lost clusters that it was restored from, the list has theirs too, and needs CheckRestored.
func ConfirmedIn(dir, cluster string, lost ...string) (*List, error) {
	records, damaged, err := readRecords(dir, append([]string{cluster}, lost...)...)
	if len(damaged) > 0 {
		err = errDamaged(damaged[0])
	}
	if err != nil {
		return nil, err
	}
	var refs []Ref
	var unreached, unanswered, unseenRoots []string
	restored, onlyForCarrier := map[string][]Ref{}, map[Ref]bool{}
	for _, r := range records {
		if r.Unseen != nil {
			unseenRoots = append(unseenRoots, r.Unseen.Root)
		} else if len(r.Epochs) == 0 {
			unanswered = append(unanswered, r.Carrier)
		}
		for _, ref := range r.everyEpoch() {
			only, seen := onlyForCarrier[ref]
			onlyForCarrier[ref] = r.Carrier != "" && (only || !seen)
		}
		if r.Cluster != cluster {
			restored[r.Cluster] = append(restored[r.Cluster], r.everyEpoch()...)
		}
		refs, unreached = append(refs, r.everyEpoch()...), append(unreached, r.Unreached...)
	}
	var lacks []error
	if slices.Sort(unreached); len(unreached) > 0 {
		lacks = append(lacks, fmt.Errorf("%s lacks the roots at %s, which its revoke did not reach, so they may still "+
			"be live; run that revoke again", dir, strings.Join(slices.Compact(unreached), ", ")))
	}
	if slices.Sort(unanswered); len(unanswered) > 0 {
		lacks = append(lacks, fmt.Errorf("%s lacks the stop of %s, which got no answer, so that carrier may still "+
			"act; run that revoke again", dir, strings.Join(unanswered, ", ")))
	}
	if slices.Sort(unseenRoots); len(unseenRoots) > 0 {
		lacks = append(lacks, fmt.Errorf("%s lacks the revoke of %s, which was sent while the cluster waited for the "+
			"archive; run that revoke again", dir, strings.Join(unseenRoots, ", ")))
	}
	if len(refs) == 0 && len(lacks) > 0 {
		return nil, errors.Join(lacks...)
	}
	if len(refs) == 0 {
		return nil, fmt.Errorf("%s holds no revoke of this cluster; give the directory that was `rootfence revoke`'s "+
			"--out, or a list of roots; only `rootfence bundle` takes a directory from before a restore", dir)
	}
	list := listOf(dir, refs)
	list.restored, list.onlyForCarrier, list.incomplete = restored, onlyForCarrier, errors.Join(lacks...)
	for _, lack := range lacks {
		list.Notes = append(list.Notes, lack.Error()+".")
	}
	return list, nil
}

// CheckRestored makes sure that each epoch which a lost cluster revoked is still that one. The list may be nil.
// A restore forgets the newest epochs, and their ids can then be used again.
func (l *List) CheckRestored(ctx context.Context, c *client.Client, trust *certificate.Trust) error {
	if l == nil {
		return nil
	}
	for cluster, refs := range l.restored {
		err := each(ctx, len(refs), func(ctx context.Context, i int) error {
			epoch := &apiv1.Revocation{Root: refs[i].Root, Epoch: refs[i].Epoch, State: "cut"}
			_, got, err := Fetch(ctx, c, trust, epoch)
			if err != nil || got.Cluster == cluster || got.Incomplete != nil && got.Incomplete.Cluster == cluster {
				return err
			}
			return fmt.Errorf("%s is another root now: the restore lost the one that %s names; "+
				"give a list of the roots that you want", Name(epoch), l.source)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
