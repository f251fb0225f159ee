//go:build integration

package s3

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

func (store *server) runsTheCredentialsGuide(t *testing.T) {
	guides.Run(t, "docs/guides/credentials.md", "S3_URL=http://"+store.address, "BUCKET=fence", "AWS_REGION=us-east-1")
}

func connect(url, id, secret, session string) *minio.Core {
	return must.Get(minio.NewCore(strings.TrimPrefix(url, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, session), TrailingHeaders: true,
	}))
}

func (store *server) isBehindTheProxy(t *testing.T) {
	ctx, protected := t.Context(), local.Protected("files", "http://"+store.address)
	protected.CredentialFile = filepath.Join(t.TempDir(), "keys")
	setSecret := func(secret string) {
		must.Do(t, os.WriteFile(protected.CredentialFile, fmt.Appendf(nil,
			"aws_access_key_id = %s\naws_secret_access_key = %s\nregion = us-east-1", accessKey, secret), 0o600))
	}
	setSecret("a key that is stale")
	cluster := localtest.Start(t, local.Spec{Services: []local.Service{protected}, Shards: 1})
	root := guardtest.NewRoot(t, cluster, "uploader", "files")
	var agents []*minio.Core
	for _, node := range cluster.File.Nodes {
		if node.ProxyURL != "" {
			agents = append(agents, connect(node.ProxyURL, "dummy", "dummy", root.Token))
		}
	}
	_, err := connect(store.address, "dummy", "dummy", "").StatObject(ctx, "fence", "warm/0", minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode != http.StatusForbidden {
		t.Fatalf("the bucket is not private: %v", err)
	}
	setSecret(secretKey)
	for _, agent := range agents {
		localtest.Eventually(t, func() error {
			_, err := agent.StatObject(ctx, "fence", "warm/0", minio.StatObjectOptions{})
			return err
		})
	}
	roundTrips(t, agents[0].Client)

	// Twelve uploaders add parts until they are refused.
	upload := must.Get(agents[0].NewMultipartUpload(ctx, "fence", "cut off", minio.PutObjectOptions{}))
	part, busy := make([]byte, 256<<10), make(chan struct{})
	var numbers atomic.Int32
	var uploaders sync.WaitGroup
	for i := range 12 {
		uploaders.Go(func() {
			var err error
			for err == nil {
				number := int(numbers.Add(1))
				if number == 100 {
					close(busy)
				}
				_, err = agents[i%len(agents)].PutObjectPart(ctx, "fence", "cut off", upload, number,
					bytes.NewReader(part), int64(len(part)), minio.PutObjectPartOptions{})
			}
			if minio.ToErrorResponse(err).StatusCode != http.StatusForbidden {
				t.Errorf("an uploader ended with %v", err)
			}
		})
	}
	<-busy
	root.Revoke()
	owner := connect(store.address, accessKey, secretKey, "")
	stored := func() int {
		return len(must.Get(owner.ListObjectParts(ctx, "fence", "cut off", upload, 0, 10_000)).ObjectParts)
	}
	atAcknowledgement := stored()
	uploaders.Wait()
	parts, effects := countCommitted(t, cluster, root.Name, "PUT /fence/cut%20off")
	if parts != atAcknowledgement || parts != stored() {
		t.Errorf("the ledger has %d parts; the store had %d, and has %d", parts, atAcknowledgement, stored())
	}
	root.CheckCertified(effects)
}

func countCommitted(t *testing.T, cluster *local.Cluster, root, operation string) (matching, all int) {
	operator := localtest.Connect(t, cluster.File)
	for list := (&apiv1.ListAcceptancesRequest{Root: root, Epoch: 1}); ; {
		page := must.Get(operator.ListAcceptances(t.Context(), list))
		for _, row := range page.Acceptances {
			if row.Outcome == "committed" {
				if all++; row.Operation == operation {
					matching++
				}
			}
		}
		if list.PageToken = page.NextPageToken; list.PageToken == "" {
			return matching, all
		}
	}
}

// roundTrips writes an empty object, a small one and one in three parts, and reads each whole and from an offset.
func roundTrips(t *testing.T, agent *minio.Client) {
	for _, size := range []int{0, 1000, 11 << 20} {
		name, content := fmt.Sprintf("agent/é +&=%%?#;:~* %d", size), make([]byte, size)
		rand.Read(content)
		must.Get(agent.PutObject(t.Context(), "fence", name, bytes.NewReader(content), int64(size),
			minio.PutObjectOptions{PartSize: 5 << 20, UserMetadata: map[string]string{"By": "an  agent"}}))
		for _, offset := range []int{0, size / 2} {
			object := must.Get(agent.GetObject(t.Context(), "fence", name, minio.GetObjectOptions{}))
			must.Get(object.Seek(int64(offset), io.SeekStart))
			if !bytes.Equal(must.Get(io.ReadAll(object)), content[offset:]) {
				t.Errorf("%s differs from byte %d on", name, offset)
			}
			object.Close()
		}
		listed := <-agent.ListObjects(t.Context(), "fence", minio.ListObjectsOptions{Prefix: name})
		if listed.Key != name {
			t.Errorf("%s is listed as %+v", name, listed)
		}
		must.Do(t, agent.RemoveObject(t.Context(), "fence", name, minio.RemoveObjectOptions{}))
	}
}
