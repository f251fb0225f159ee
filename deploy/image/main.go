// Command image packs directories into an OCI image, with no container engine and no base image.
// scripts/image.sh runs it.
//
// Usage: image VERSION OUT DIR...
//
// Each DIR is named after an architecture, and has the files of that architecture's image.
// OUT becomes an OCI image layout. The same files always give the same digest.
package main

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 4 {
		log.Fatal("usage: image VERSION OUT DIR...")
	}
	if err := write(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}

func write(version, out string, dirs []string) error {
	var index v1.ImageIndex = empty.Index
	for _, dir := range dirs {
		platform := &v1.Platform{OS: "linux", Architecture: filepath.Base(dir)}
		image, err := build(version, dir, platform)
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index,
			mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: platform}})
	}
	named := v1.Descriptor{Annotations: map[string]string{"org.opencontainers.image.ref.name": version}}
	top := mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: index, Descriptor: named})
	if _, err := layout.Write(out, top); err != nil {
		return err
	}
	digest, err := index.Digest()
	fmt.Println(out, digest)
	return err
}

func build(version, dir string, platform *v1.Platform) (v1.Image, error) {
	var files bytes.Buffer
	if err := cmp.Or(addRoots(dir), pack(os.DirFS(dir), &files)); err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files.Bytes())), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/rootfence"}, Env: []string{"PATH=/usr/bin"}, User: "65532:65532",
			Labels: map[string]string{"org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

// addRoots writes Mozilla's CAs, which verify upstreams, archives and webhooks. It leaves out those that Mozilla
// trusts only in part, since a PEM file cannot say so.
func addRoots(dir string) error {
	var roots []byte
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	path := filepath.Join(dir, "etc/ssl/certs/ca-certificates.crt")
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, roots, 0o644))
}

// pack writes a tar archive that has nothing of the builder's clock, user or umask.
func pack(files fs.FS, to io.Writer) error {
	archive := tar.NewWriter(to)
	err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		if entry.IsDir() {
			return archive.WriteHeader(&tar.Header{Name: path + "/", Typeflag: tar.TypeDir, Mode: 0o755})
		}
		content, err := fs.ReadFile(files, path)
		header := &tar.Header{Name: path, Mode: 0o644, Size: int64(len(content))}
		if filepath.Dir(path) == "usr/bin" {
			header.Mode = 0o755
		}
		if err := cmp.Or(err, archive.WriteHeader(header)); err != nil {
			return err
		}
		_, err = archive.Write(content)
		return err
	})
	return cmp.Or(err, archive.Close())
}
