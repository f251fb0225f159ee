package cli_test

import (
	"encoding/pem"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/test/must"
)

func TestARestorePrintsTheTrustsAndAppliesNone(t *testing.T) {
	s := startSite(t, payments())
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	whole := []*apiv1.Trust{
		{
			Name: "staff", Audience: "a,b", Subjects: []string{"CN=ann,OU=ops", "it's $HOME *"}, NameClaim: "email",
			Claims: map[string]string{"groups": "a,b=c", "/k8s.io/ns": "x"}, Labels: map[string]string{"who": "sub"},
			Roles: []string{"issuer", "revoker:self"}, SignIn: true, Scopes: []string{"email", "groups"},
		},
		{Name: "all", Audience: "fence", AnySubject: true, Roles: []string{"auditor"}, KeysUrl: issuer.URL + "/keys"},
	}
	private := &apiv1.Trust{
		Name: "private", Audience: "fence", AnySubject: true, Roles: []string{"auditor"},
		KeysUrl: issuer.URL + "/keys?key=hunter2",
		CaPem:   string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw})),
	}
	for _, trust := range append(slices.Clip(whole), private) {
		trust.Issuer = issuer.URL
		must.Get(s.Client.Cluster(client.Options{}).SetTrust(s.Ctx, &apiv1.SetTrustRequest{Trust: trust}))
	}
	s.awaitPoint()
	s.lose()

	s.describeNext(paymentsOnly)
	s.Must(os.CopyFS(s.d.dir+"/copy", os.DirFS(s.archive)))
	report := s.exits(0, initFromCopy, "# rootfence identity trust private", "--ca-file HIDDEN")
	if strings.Contains(report, "hunter2") {
		t.Errorf("the archive has a URL's secret: %s", report)
	}
	s.restore(s.trust)
	has := func(want ...*apiv1.Trust) {
		t.Helper()
		got := must.Get(s.Client.Cluster(client.Options{}).ListTrusts(s.Ctx, &apiv1.ListTrustsRequest{}))
		if !proto.Equal(got, &apiv1.ListTrustsResponse{Trusts: want}) {
			t.Fatalf("the new cluster has %v, want %v", got, want)
		}
	}
	has()
	for _, line := range regexp.MustCompile(`(?m)^  rootfence (identity .*)`).FindAllStringSubmatch(report, -1) {
		shell := exec.Command("sh", "-c", `"$0" `+line[1], s.d.binary)
		shell.Env = append(os.Environ(), "ROOTFENCE_CLUSTER="+s.Cluster.Path)
		if output, err := shell.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", line[0], err, output)
		}
	}
	has(whole...)
}
