//go:build integration

// Package identity calls a cluster with the ServiceAccount tokens of a real kube-apiserver.
package identity

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/integration/kubernetes/apiserver"
)

func TestAServiceAccountCreatesAndEndsItsOwnRoots(t *testing.T) {
	kube := apiserver.Start(t)
	kube.Kubectl(t, "create", "clusterrolebinding", "discovery",
		"--clusterrole=system:service-account-issuer-discovery", "--group=system:unauthenticated")
	kube.Kubectl(t, "create", "namespace", "agents")
	tokenFile := func(account, audience string) string {
		kube.Kubectl(t, "-n", "agents", "create", "serviceaccount", account)
		path := filepath.Join(t.TempDir(), "token")
		token := kube.Kubectl(t, "-n", "agents", "create", "token", account, "--audience="+audience)
		if err := os.WriteFile(path, []byte(token), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	planner, buyer := tokenFile("planner", "rootfence"), tokenFile("buyer", "rootfence")

	spec := local.Spec{Services: fleet.StandIns("payments"), Colocate: true}
	spec.Edges = 1
	cluster := localtest.Start(t, spec)
	const operator, accounts = "", "system:serviceaccount:agents:"
	run := func(keyFile, line string, status int, want string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), localtest.Binary(t), strings.Fields(line)...)
		command.Env = []string{"ROOTFENCE_CLUSTER=" + cluster.Path, "ROOTFENCE_KEY_FILE=" + keyFile}
		command.Dir = t.TempDir()
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != status || !strings.Contains(string(output), want) {
			t.Fatalf("rootfence %s: %v, want status %d and %q:\n%s", line, err, status, want, output)
		}
	}
	trust := " --issuer " + kube.URL + " --ca-file " + kube.CAFile + " --audience rootfence --subject " + accounts
	run(operator, "identity trust k8s"+trust+"* --role issuer,revoker:self "+
		"--label workload=/kubernetes.io/serviceaccount/name", 0, "The trust k8s")
	run(operator, "identity list", 0, accounts+"*")
	run(tokenFile("stray", "vault"), "identity whoami", 1, "no trust has")

	for i, url := range []string{cluster.File.Nodes[0].URL, cluster.EdgeURLs("")[0]} {
		root := fmt.Sprintf(" run-%d --cluster %s", i, url)
		run(planner, "root create --service payments --label workload=buyer"+root, 1, "sets the label workload")
		run(planner, "root create --service payments"+root, 0, "rft")
		run(buyer, "revoke --reason x --yes"+root, 1, "limited to the roots of k8s/"+accounts+"buyer")
		run(planner, "revoke --reason x --yes"+root, 0, "")
	}
	run(operator, "root list --label workload=planner", 0, "run-1")
	run(operator, "audit --actor k8s/"+accounts+"planner", 0, "run-1")
	run(planner, "key create mine --role issuer", 1, "needs the role operator")

	// An operator changes the cluster, but gets no right that would outlast the trust.
	run(operator, "identity trust ops"+trust+"buyer --role operator", 0, "The trust ops")
	run(operator, "key create spare --role auditor", 0, "rfk_")
	run(buyer, "key revoke spare", 0, "is revoked")
	run(operator, "key list", 0, "k8s/"+accounts+"buyer")
	run(buyer, "key create mine --role operator", 1, "may not add keys")
	run(buyer, "identity trust mine"+trust+"* --role operator", 1, "may not add keys or change trusts")

	c, err := client.New(t.Context(), client.Config{URLs: cluster.EdgeURLs(""), KeyFile: planner})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := os.Rename(buyer, planner); err != nil {
		t.Fatal(err)
	}
	localtest.Eventually(t, func() error {
		caller, err := c.Cluster(client.Options{}).GetCaller(t.Context(), &apiv1.GetCallerRequest{})
		if caller.GetName() != "k8s/"+accounts+"buyer" {
			return fmt.Errorf("after its file was replaced, the client is %v: %w", caller, err)
		}
		return nil
	})
	run(operator, "identity remove k8s", 0, "is removed")
	run(operator, "identity remove ops", 0, "is removed")
	localtest.Eventually(t, func() error {
		_, err := c.Cluster(client.Options{}).GetCaller(t.Context(), &apiv1.GetCallerRequest{})
		if !strings.Contains(fmt.Sprint(err), "no trust has") {
			return fmt.Errorf("a token outlives its trusts: %w", err)
		}
		return nil
	})
}
