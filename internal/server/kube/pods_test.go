package kube

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestOnlyAKubeletsFinalReportIsAnExit(t *testing.T) {
	const exited = `{"metadata": {"managedFields": [{"manager": "kubelet", "fieldsV1": {"f:status": {"f:phase": {}}}}]},
		"spec": {"containers": [{}]},
		"status": {"phase": "Failed", "containerStatuses": [{"state": {"terminated": {"reason": "Error"}}}]}}`
	for _, c := range []struct {
		name, from, to string
		want           bool
	}{
		{"it failed", "", "", true},
		{"it succeeded", "Failed", "Succeeded", true},
		{"its container will restart", "Failed", "Running", false},
		{"its machine was given up", "kubelet", "kube-controller-manager", false},
		{"the kubelet wrote only other fields", "f:phase", "f:podIP", false},
		{"its container runs", "terminated", "running", false},
		{"its container was not found", "Error", "ContainerStatusUnknown", false},
		{"a container has no status", "[{}]", "[{}, {}]", false},
	} {
		var p pod
		must.Do(t, json.Unmarshal([]byte(strings.Replace(exited, c.from, c.to, 1)), &p))
		if got := p.hasExited(); got != c.want {
			t.Errorf("when %s, hasExited is %v", c.name, got)
		}
	}
}
