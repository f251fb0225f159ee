//go:build integration

// Package release tests what is shipped: the archives, go install and the systemd unit. setup.sh installs its tools.
//
// A release is made from a commit, so all but the last test HEAD, and not the working tree.
package release

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/rootfence/rootfence/internal/base/release"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
)

const version = "v" + release.Version

// taggedClone returns a new repository whose HEAD is the checkout's, with the version as its tag.
func taggedClone(t *testing.T) string {
	clone := t.TempDir()
	sdksuite.Shell(t, clone, `git clone --quiet --no-tags "$1" . && git tag "$2"`, guides.Root(t), version)
	return clone
}

// runsAlone requires that the program knows its version, and runs the demo with no Go and no checkout in sight.
func runsAlone(t *testing.T, program string) {
	t.Helper()
	sdksuite.Shell(t, t.TempDir(), `
		env -i "$1" --version | tee output
		grep -qxF "rootfence version $2" output
		env -i TMPDIR="$PWD" "$1" demo | tee output
		grep -Eq 'verdict +quiescent \(final\)' output`, program, release.Version)
}

func TestArchives(t *testing.T) {
	unpacked := t.TempDir()
	sdksuite.Shell(t, unpacked, `
		set -x
		make -C "$1" release
		mv "$1"/dist/* .
		rm -rf "$1"
		test "$(sha256sum --check --strict SHA256SUMS | wc -l)" = 4
		for target in linux_amd64 linux_arm64 darwin_amd64 darwin_arm64; do
			name=rootfence_$2_$target
			tar -xzf "$name.tar.gz"
			go version -m "$name/rootfence" >build
			for setting in "GOOS=${target%_*}" "GOARCH=${target#*_}" CGO_ENABLED=0; do grep -qF "$setting" build; done
			grep -q 'Apache License' "$name/LICENSE"
			test -s "$name/README.md"
			test -s "$name/deploy/rootfence.service" -a -s "$name/deploy/alerts.yml"
			for module in $(awk '$1 == "dep" { print $2 }' build); do test -n "$(ls "$name/licenses/$module")"; done
		done
		# Each link of its pages leads to a file in it.
		find "$name" -name '*.md' -not -path '*/licenses/*' -not -path '*/testdata/*' | while read -r page; do
			for link in $(grep -oP '\]\(\K(?!\w+:)[^)#\s]+' "$page"); do test -e "$(dirname "$page")/$link"; done
		done`, taggedClone(t), version)
	runsAlone(t, filepath.Join(unpacked, "rootfence_"+version+"_"+runtime.GOOS+"_"+runtime.GOARCH, "rootfence"))
}

func TestAReleaseNeedsANumberOfItsOwn(t *testing.T) {
	sdksuite.Shell(t, taggedClone(t), `
		refused() { if scripts/release.sh 2>output; then exit 1; fi; grep -q 'its own number' output; }
		git -c user.name=test -c user.email=test@example.com commit --quiet --allow-empty --message later
		refused
		git tag --delete "$1" && git tag v999.0.0
		refused`, version)
}

func TestGoInstall(t *testing.T) {
	dir := t.TempDir()
	sdksuite.Shell(t, dir, goFromClone+`
		GOBIN=$PWD go install "$module/cmd/rootfence@$2"
		rm -rf modules "$1"`, taggedClone(t), version)
	runsAlone(t, filepath.Join(dir, "rootfence"))
}

// systemd-analyze only warns of a misspelt setting, so any output fails. Its exposure runs from 0 to 100.
func TestSystemdUnit(t *testing.T) {
	sdksuite.Shell(t, t.TempDir(), `
		for unit in rootfence.service rootfence-edge.service; do
			sed "s|/usr/local/bin/rootfence|$2|" "$1/deploy/$unit" >$unit
			systemd-analyze verify ./$unit 2>&1 | tee output
			test ! -s output
			systemd-analyze security --offline=true --threshold=20 ./$unit
		done`, guides.Root(t), localtest.Binary(t))
}
