package control

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestAFileThatWasTriedWithoutAResolverIsNotSetBesideOne(t *testing.T) {
	d := &draft{ControlState: withProxy(t, topology.SeventhVersion)}
	file := &apiv1.SetServiceRequest{Service: "crm", Settings: &apiv1.ProxySettings{CredentialFile: "/key"}}
	tried := must.Get(RouteAfter(d.ControlState, file))
	must.Do(t, checkTried(d.ControlState, file, tried))
	resolver := &apiv1.ProxySettings{Resolver: "http://localhost"}
	must.Get(d.setService(&apiv1.SetServiceRequest{Service: "crm", Settings: resolver}))
	if checkTried(d.ControlState, file, tried) == nil {
		t.Error("the resolver would get the file's secrets")
	}
}
