package kube

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/config"
)

const (
	// The directory's Secret has the packed files, and the id of the one working copy that may replace them.
	packedKey, copyKey = "cluster.tgz", "copy"
	// copyFile has a working copy's id. It is written last, so a directory without it is incomplete.
	copyFile        = ".copy"
	attesterKeyFile = config.SecretsDir + "/attester.key"
)

// Keeper keeps the working copy of the directory that `rootfence init` writes. It saves each change that a command
// makes there to a Secret, and then gives each kind of Pod its files in a Secret of its own.
type Keeper struct {
	Release
	// Dir is an absolute path.
	Dir string
	// Init writes a new cluster's directory.
	Init func(ctx context.Context, dir string) (*config.Plan, error)
	// CreateKey calls the cluster as its operator.
	CreateKey func(context.Context, *apiv1.CreateKeyRequest) error
	Log       *slog.Logger

	copyID []byte
	saved  files
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) error {
	if err := k.open(ctx); err != nil {
		return err
	}
	var registering sync.WaitGroup
	registering.Go(func() { k.createAttesterKey(ctx) })
	for ; ctx.Err() == nil; pause.For(ctx, pollInterval) {
		_ = persist(ctx, k.Log, "the directory is not saved yet", func() error { return k.save(ctx) })
	}
	registering.Wait()
	return k.save(context.WithoutCancel(ctx))
}

// persist calls try until it succeeds, or ctx ends.
func persist(ctx context.Context, log *slog.Logger, problem string, try func() error) error {
	for logged := ""; ctx.Err() == nil; pause.For(ctx, pollInterval) {
		err := try()
		if err == nil {
			return nil
		}
		if err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			log.Warn(problem, "error", err)
		}
	}
	return ctx.Err()
}

// open makes the working copy, unless an earlier container of this Pod has, which may have left changes to save.
func (k *Keeper) open(ctx context.Context) (err error) {
	if k.copyID, err = os.ReadFile(filepath.Join(k.Dir, copyFile)); err == nil {
		return nil
	}
	if err := config.CheckAbsent(k.Dir); err != nil {
		return err
	}
	k.copyID = []byte(rand.Text())
	staged := k.Dir + ".new"
	stored, err := k.read(ctx, directorySecret)
	if err := errors.Join(err, os.RemoveAll(staged)); err != nil {
		return err
	}
	if stored.exists() {
		err = k.takeOver(ctx, stored, staged)
	} else {
		err = k.found(ctx, staged)
	}
	if err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(staged, copyFile), k.copyID, 0o600); err != nil {
		return err
	}
	return os.Rename(staged, k.Dir)
}

func (k *Keeper) takeOver(ctx context.Context, stored *secret, dir string) error {
	if err := unpack(stored.Data[packedKey], dir); err != nil {
		return fmt.Errorf("the Secret %s is damaged; restore it from your backup: %w", stored.Metadata.Name, err)
	}
	return k.write(ctx, stored, files{packedKey: stored.Data[packedKey], copyKey: k.copyID})
}

// found draws a new cluster's keys. They leave this Pod only after the tickets are issued.
func (k *Keeper) found(ctx context.Context, dir string) error {
	for _, name := range []string{authoritySecret, sinkSecret} {
		if s, err := k.read(ctx, name); err != nil {
			return err
		} else if s.exists() {
			return fmt.Errorf("the Secret %s has a cluster's keys, but %s-%s is gone; restore it from your backup",
				s.Metadata.Name, k.Name, directorySecret)
		}
	}
	plan, err := k.Init(ctx, dir)
	if err != nil {
		return err
	}
	k.Log.Info("made a new cluster", "cluster", plan.Map.ClusterId)
	return persist(ctx, k.Log, "the nodes cannot bootstrap yet", func() error { return k.issueTickets(ctx, plan) })
}

// save stores the whole directory first, so that no node ever holds a key that the next keeper would lack.
func (k *Keeper) save(ctx context.Context) error {
	current, err := snapshot(k.Dir)
	if err != nil || current.equal(k.saved) {
		return err
	}
	packed, packErr := current.pack()
	shares, shareErr := current.shares()
	stored, err := k.read(ctx, directorySecret)
	if err := errors.Join(packErr, shareErr, err); err != nil {
		return err
	}
	if stored.exists() && string(stored.Data[copyKey]) != string(k.copyID) {
		return fmt.Errorf("the Secret %s now belongs to another copy; delete this Pod", stored.Metadata.Name)
	}
	if err := k.write(ctx, stored, files{packedKey: packed, copyKey: k.copyID}); err != nil {
		return err
	}
	if err := k.distribute(ctx, shares); err != nil {
		return err
	}
	k.saved = current
	k.Log.Info("saved the directory")
	return nil
}

// distribute writes no Secret if the directory is older than one of them, which may have the only copy of its keys.
// An old ca.pem, trust.json or operator key would do harm too.
func (k *Keeper) distribute(ctx context.Context, shares map[string]files) (err error) {
	stored := map[string]*secret{}
	for name := range shares {
		if stored[name], err = k.read(ctx, name); err != nil {
			return err
		}
	}
	for _, name := range []string{authoritySecret, sinkSecret} {
		for file, content := range shares[name] {
			if held := stored[name].Data[file]; held != nil && strings.HasSuffix(file, ".keys.json") &&
				!mayReplaceKeys(held, content) {
				return fmt.Errorf("%s in the Secret %s has keys that the directory lacks, so no Pod's files were "+
					"changed; restore a newer backup of %s-%s and delete this Pod, or see "+
					"`rootfence rotate reclaim --help`", file, stored[name].Metadata.Name, k.Name, directorySecret)
			}
		}
	}
	for name, share := range shares {
		if err := k.write(ctx, stored[name], share); err != nil {
			return err
		}
	}
	return nil
}

// mayReplaceKeys lets a damaged keys.json be replaced by any other.
func mayReplaceKeys(held, offered []byte) bool {
	var old, next config.Keys
	return json.Unmarshal(held, &old) != nil || json.Unmarshal(offered, &next) == nil && next.Follows(&old)
}

// shares divides a cluster's directory among the Secrets that Pods and people read.
func (f files) shares() (map[string]files, error) {
	var cluster client.ClusterFile
	if err := json.Unmarshal(f["cluster.json"], &cluster); err != nil {
		return nil, fmt.Errorf("cluster.json: %w", err)
	}
	shares := map[string]files{
		authoritySecret: {}, sinkSecret: {}, edgeSecret: {},
		operatorSecret: {"key": []byte(cluster.OperatorKey)},
		trustSecret:    {"ca.pem": f["ca.pem"], "trust.json": f["trust.json"]},
	}
	if key := f[attesterKeyFile]; key != nil {
		shares[attesterSecret] = files{"key": key}
	}
	for path, content := range f {
		_, file, _ := strings.Cut(path, "/") // nodes/sink-0/keys.json becomes sink-0.keys.json.
		for _, kind := range []string{authoritySecret, sinkSecret, edgeSecret} {
			if strings.HasPrefix(file, kind+"-") {
				shares[kind][strings.ReplaceAll(file, "/", ".")] = content
			}
		}
	}
	return shares, nil
}

// createAttesterKey does nothing if the directory has the key. A crash in between leaves a key that nobody knows.
func (k *Keeper) createAttesterKey(ctx context.Context) {
	path, key := filepath.Join(k.Dir, attesterKeyFile), access.NewKey()
	if _, err := os.Stat(path); err == nil {
		return
	}
	request := &apiv1.CreateKeyRequest{
		Name: fmt.Sprintf("kubernetes.%.4x", access.Hash(key)), Roles: []string{string(access.Attester)}, Secret: key,
	}
	_ = persist(ctx, k.Log, "the attester has no key yet", func() error {
		if err := k.CreateKey(ctx, request); err != nil {
			return err
		}
		return atomicfile.Write(path, []byte(key), 0o600)
	})
}
