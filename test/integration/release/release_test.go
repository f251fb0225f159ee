//go:build integration

// Package release tests what is shipped: the archives, go install and the systemd unit. setup.sh installs its tools.
//
// A release is made from a commit, so the first two test HEAD, and not the working tree.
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

// The module comes from a local git URL, and its dependencies from the module cache. A cache
// of its own keeps this build out of the real one.
func TestGoInstall(t *testing.T) {
	dir := t.TempDir()
	sdksuite.Shell(t, dir, `
		module=github.com/rootfence/rootfence
		go -C "$1" mod download
		export GOPROXY=file://$(go env GOMODCACHE)/cache/download GOSUMDB=off GOPRIVATE=$module
		export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$1.insteadOf
		export GIT_CONFIG_VALUE_0=https://$module GIT_ALLOW_PROTOCOL=file
		GOMODCACHE=$PWD/modules GOBIN=$PWD CGO_ENABLED=0 go install -modcacherw -trimpath "$module/cmd/rootfence@$2"
		rm -rf modules "$1"`, taggedClone(t), version)
	runsAlone(t, filepath.Join(dir, "rootfence"))
}

// systemd-analyze only warns of a misspelt setting, so any output fails. Its exposure runs from 0 to 100.
func TestSystemdUnit(t *testing.T) {
	sdksuite.Shell(t, t.TempDir(), `
		sed "s|/usr/local/bin/rootfence|$2|" "$1/deploy/rootfence.service" >rootfence.service
		systemd-analyze verify ./rootfence.service 2>&1 | tee output
		test ! -s output
		systemd-analyze security --offline=true --threshold=20 ./rootfence.service`, guides.Root(t),
		localtest.Binary(t))
}
