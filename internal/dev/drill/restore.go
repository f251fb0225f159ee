package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/drill/load"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// restoredRoots is about how many roots a restored cluster is asked for.
const restoredRoots = 300

// restore starts a new cluster from the archive alone, and asks it for roots from the whole run.
func (r *run) restore(ctx context.Context, lost time.Time) (err error) {
	r.Log.Info("restoring the cluster")
	began, restored := time.Now(), new(target)
	defer func() { err = errors.Join(err, restored.close(r.Log, false)) }()
	if restored.local, err = local.Start(ctx, local.Spec{
		Dir: filepath.Join(r.dir, "restored"), Binary: r.Binary, Log: r.Log,
		RestoreFrom: filepath.Join(r.dir, archiveLink),
	}); err != nil {
		return err
	}
	restored.file = restored.local.File
	if err := restored.connect(ctx); err != nil {
		return err
	}
	knownUntil := time.UnixMilli(restored.local.Restored.KnownUntilMs())
	r.archive.RestoreSeconds, r.archive.UnknownSeconds = seconds(time.Since(began)), seconds(lost.Sub(knownUntil))

	ctx, cancel := context.WithTimeout(ctx, load.DrainTimeout)
	defer cancel()
	roots := r.rec.Roots.Len()
	for id := record.RootID(0); id < roots; id += roots/restoredRoots + 1 {
		if err := r.judgeRestored(ctx, restored, id, knownUntil.Sub(r.rec.Origin)); err != nil {
			r.rec.Complaints.Add(record.CertificateComplete, "a restored root has the wrong certificate",
				func() string {
					return fmt.Sprint(r.rec.RootName(id), ": ", err)
				})
		}
	}
	return restored.crashes()
}

// judgeRestored requires a root's first certificate, or else one that says that it is incomplete.
func (r *run) judgeRestored(ctx context.Context, restored *target, id record.RootID, knownUntil record.Time) error {
	root := r.rec.Roots.At(id)
	if root.Created == 0 || root.Created >= knownUntil {
		return nil
	}
	var answer *apiv1.GetCertificateResponse
	err := r.await(ctx, func() (err error) {
		answer, err = restored.client.GetCertificate(ctx,
			&apiv1.RootEpoch{Root: r.rec.RootName(id), Epoch: record.Epoch})
		return err
	})
	if err != nil {
		return err
	}
	verified, err := certificate.Verify([]byte(answer.Envelope), restored.trust)
	switch certified := root.Revoke != nil && root.Revoke.Final != ""; {
	case err != nil:
		return err
	case certified && root.Revoke.Certified < knownUntil && answer.Envelope != root.Revoke.Final:
		return errors.New("it is not the one from before the loss")
	case root.Revoke == nil && verified.Incomplete == nil:
		return errors.New("the root was live, and its certificate claims to be complete")
	}
	return nil
}
