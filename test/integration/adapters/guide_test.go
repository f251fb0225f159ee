//go:build integration

package adapters

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

// TestMain puts the Node.js and the Python of setup.sh first on PATH.
func TestMain(m *testing.M) {
	if err := os.Setenv("PATH", program("")+string(os.PathListSeparator)+os.Getenv("PATH")); err != nil {
		panic(err)
	}
	m.Run()
}

func TestTheReadmesAgentRunsAgainstItsCluster(t *testing.T) {
	t.Parallel()
	guides.Run(t, "README.md")
}

func TestTheReadmeShowsTheAgentThatItRuns(t *testing.T) {
	read := func(path string) string { return string(must.Get(os.ReadFile(filepath.Join(guides.Root(t), path)))) }
	if !strings.Contains(read("README.md"), "```js\n"+read("examples/agents/triage.mjs")+"```") {
		t.Error("README.md's sample differs from examples/agents/triage.mjs")
	}
}

// The frameworks are those that setup.sh has installed, so pip also checks that the extras allow them.
func TestTheAdaptersInstallFromGit(t *testing.T) {
	t.Parallel()
	sdksuite.Shell(t, t.TempDir(), `
		git clone --quiet --no-tags "$1" clone
		echo {} >package.json && npm install --no-audit "git+file://$PWD/clone"
		ln -s "$1/sdk/adapters/node_modules" node_modules/rootfence
		node --input-type=module --eval '
			import { fenced } from "rootfence/openai-agents";
			import { fencedNode } from "rootfence/langgraph";
			import { fencedAgent } from "rootfence/ai";
			import { fencedQueue } from "rootfence/bullmq";'
		# The declarations were written without the frameworks at hand.
		cp -R "$1/test/integration/adapters/js" . && echo '{"type": "module"}' >js/package.json
		ln -s "$1/sdk/adapters/node_modules" js
		js/node_modules/.bin/tsc --strict --skipLibCheck --module nodenext --noEmit \
			--typeRoots js/node_modules/@types --types node js/*.ts

		python3 -m venv --system-site-packages --without-pip env
		env/bin/python -m pip install --quiet --no-index --no-build-isolation \
			"rootfence[celery,langgraph] @ git+file://$PWD/clone#subdirectory=sdk/python"
		env/bin/python -c 'from rootfence.celery import fenced_task; from rootfence.langgraph import fenced'`,
		guides.Root(t))
}
