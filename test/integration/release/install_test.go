//go:build integration

package release

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

// goFromClone has Go take the project's modules from the clone in $1, and all others from the module cache.
// A cache of its own keeps this build out of the real one.
const goFromClone = `
	module=github.com/rootfence/rootfence
	go -C "$1" mod download && go -C "$1/guard/temporalguard" mod download
	export GOPROXY=file://$(go env GOMODCACHE)/cache/download GOSUMDB=off GOPRIVATE=$module
	export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$1.insteadOf
	export GIT_CONFIG_VALUE_0=https://$module GIT_ALLOW_PROTOCOL=file
	export GOMODCACHE=$PWD/modules GOFLAGS='-modcacherw -trimpath' CGO_ENABLED=0
`

// Each script installs one client in an empty folder, from the clone in $1, and revokes $ROOT with it.
var installs = map[string]string{
	"go from git": goFromClone + `
		printf 'package main\nimport _ "%s/client"\nfunc main() {}\n' "$module" >main.go
		go mod init user
		go get "$(grep -oP '^\| Go \| .go get \K[\w./]+' "$1/README.md")@HEAD"
		go build -o /dev/null .
		cp "$2/revoke.go.txt" main.go
		go get "$module/guard/temporalguard@HEAD"
		go run .
		# Alone, the module gets the commit that it pins.
		mkdir alone && cd alone && go mod init alone
		go get "$module/guard/temporalguard@HEAD"
		go build "$module/guard/temporalguard"`,
	"python from git": `
		"$3" -m pip install --quiet --no-index --no-deps --no-build-isolation --target site \
			"git+file://$1#subdirectory=sdk/python"
		PYTHONPATH=site "$3" -c "$(cat "$2/revoke.py.txt")"`,
	"python from a wheel": `
		"$3" -m build --no-isolation --wheel --outdir . "$1/sdk/python"
		"$3" -m pip install --quiet --no-index --no-deps --target site rootfence-*.whl
		PYTHONPATH=site "$3" -c "$(cat "$2/revoke.py.txt")"`,
	"typescript and temporal from git": `
		npm init --yes && npm install --no-audit "git+file://$1" @temporalio/{client,worker,workflow}@1.28.0
		node --input-type=module --eval '
			import { workflowInterceptorModule } from "rootfence/temporal";
			await import(workflowInterceptorModule)'
		test -s node_modules/rootfence/build/src/index.d.ts
		node --input-type=module <"$2/revoke.js.txt"`,
	"typescript and temporal from packages": `
		here=$PWD
		for sdk in typescript temporal; do
			(cd "$1/sdk/$sdk" && npm ci --ignore-scripts --no-audit && npm pack --pack-destination "$here")
		done
		npm init --yes && npm install --ignore-scripts --no-audit ./*.tgz
		node --input-type=module --eval 'import { Fence } from "rootfence-temporal"'
		node --input-type=module <"$2/revoke.js.txt"`,
}

// The clone has no tags, as a repository has none between releases.
func TestEachClientInstallsOutsideTheCheckout(t *testing.T) {
	f, checkout := fleet.Start(t, local.Spec{Services: fleet.StandIns("tickets"), Colocate: true}), guides.Root(t)
	for name, script := range installs {
		f.Root(name, 1, "tickets")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clone := t.TempDir()
			sdksuite.Shell(t, clone, `git clone --quiet --no-tags "$1" .`, checkout)
			sdksuite.Shell(t, t.TempDir(), `export ROOT=$4 URL=$5 KEY=$6`+script, clone,
				must.Get(filepath.Abs("testdata")),
				filepath.Join(checkout, "sdk/python/.venv/bin/python3"), name, f.Cluster.File.Nodes[0].URL,
				f.Cluster.File.OperatorKey)
			if state := must.Get(f.Client.GetRevocation(t.Context(), fleet.First(name))); !state.Acknowledged {
				t.Errorf("the root is %s", state.State)
			}
		})
	}
}

func TestTheTwoDescriptionsOfTheTypeScriptClientAgree(t *testing.T) {
	type description struct {
		Name, Version   string
		Engines         map[string]string
		Dependencies    map[string]string
		DevDependencies struct {
			TypeScript string
			Node       string `json:"@types/node"`
		}
	}
	read := func(dir string) (d description) {
		must.Do(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(guides.Root(t), dir, "package.json"))), &d))
		return d
	}
	if top, own := read("."), read("sdk/typescript"); !reflect.DeepEqual(top, own) {
		t.Errorf("the top of the repository has %+v, and sdk/typescript %+v", top, own)
	}
}
