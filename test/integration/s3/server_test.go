//go:build integration

// Package s3 runs a cluster whose archive is in SeaweedFS, a proxy in front of it, and their guides.
package s3

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

const (
	accessKey, secretKey = "rootfence", "a key for tests"
	identities           = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
)

// server is SeaweedFS on loopback, with one bucket.
type server struct {
	*exec.Cmd
	address  string
	archives int
}

// newLocation returns that of an empty archive.
func (store *server) newLocation() string {
	store.archives++
	return fmt.Sprintf("s3://fence/archive/%d?endpoint=http://%s", store.archives, store.address)
}

// startServer also gives this process, and so the nodes, the server's credentials.
func startServer(t *testing.T) *server {
	parts := []string{"master.port", "volume.port", "filer.port", "s3.port"}
	ports, claim, err := local.ClaimPorts(2 * len(parts))
	must.Do(t, err)
	t.Cleanup(func() { claim.Close() })
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"server", "-s3", "-ip=127.0.0.1", "-dir=" + dir, "-s3.config=" + filepath.Join(dir, "s3.json"),
		"-s3.port.iceberg=0", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=64",
	}
	for i, part := range parts {
		args = append(args, fmt.Sprintf("-%s=%d", part, ports.First+i),
			fmt.Sprintf("-%s.grpc=%d", part, ports.First+len(parts)+i))
	}
	life, stop := context.WithCancel(context.Background())
	s := &server{Cmd: exec.CommandContext(life, must.Get(filepath.Abs(".venv/bin/weed")), args...)}
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	s.Dir, s.Stdout, s.Stderr = dir, log, log
	must.Do(t, s.Start())
	t.Cleanup(func() {
		stop()
		_ = s.Wait() // It was killed.
		if log.Close(); t.Failed() {
			t.Logf("SeaweedFS's log ends with:\n%s", local.Tail(log.Name()))
		}
	})

	address := fmt.Sprint("127.0.0.1:", ports.First+len(parts)-1)
	client := must.Get(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, "")}))
	localtest.Eventually(t, func() error { return client.MakeBucket(t.Context(), "fence", minio.MakeBucketOptions{}) })
	// A new server takes its first write at once, and holds a later one up until it is 15 s old.
	for i := range 16 {
		localtest.Eventually(t, func() error {
			_, err := client.PutObject(
				t.Context(), "fence", fmt.Sprint("warm/", i), strings.NewReader("up"), 2, minio.PutObjectOptions{})
			return err
		})
	}
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	s.address = address
	return s
}
