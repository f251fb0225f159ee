package admin_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/must"
)

// freePorts returns a function that gives the first of a node's new ports.
func (r *rig) freePorts() func(node int) int {
	const perNode = 4
	ports, claim, err := local.ClaimPorts(perNode * len(r.File.Nodes))
	r.must(err)
	r.t.Cleanup(func() { claim.Close() })
	return func(node int) int { return ports.First + perNode*node }
}

// commit returns the id of an effect's receipt.
func (r *rig) commit(token, key string) string {
	request := &apiv1.CommitRequest{Token: token, Key: key}
	return must.Get(r.client.Commit(r.ctx(), "tickets", request)).Receipt.Id
}

func TestAWipedNodeFindsAClusterWhoseOtherNodesAreAllNew(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}})
	token := r.carrier("r", "tickets")
	first := r.commit(token, "first")
	for _, old := range []string{"authority-0", "authority-1", "authority-2", "tickets-1", "tickets-2"} {
		r.run(fmt.Sprintf("node add new-%s --like %[1]s", old))
		r.serve("new-" + old)
		r.awaitHealthy()
		r.runBetweenElections(fmt.Sprintf("node replace %s new-%[1]s", old))
		r.must(r.Kill(old))
	}
	r.wipe("tickets-0")
	r.serve("tickets-0")
	r.awaitHealthy()
	r.client = r.connect(r.File.OperatorKey)
	second := r.commit(token, "second")
	r.certify("r")
	r.checkLedger("r", map[string]string{"first": first, "second": second})
}

func TestAllOfAServicesNodesChangeAddress(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}, TLS: true})
	token, port := r.carrier("r", "tickets"), r.freePorts()
	first := r.commit(token, "first")
	nodes := []string{"tickets-0", "tickets-1", "tickets-2"}
	for _, node := range nodes {
		r.must(r.Kill(node))
	}
	r.refused("node set-address tickets-9 --host localhost", "no node is named")
	for i, node := range nodes {
		// The new host needs a new certificate, too.
		command := fmt.Sprintf("node set-address %s --host localhost --port %d", node, port(i))
		r.run(command)
		r.run(command)
		r.serve(node)
	}
	r.awaitHealthy()
	second := r.commit(token, "second")
	r.certify("r")
	r.checkLedger("r", map[string]string{"first": first, "second": second})
	if got := r.actions("--action set-address"); len(got) != len(nodes) {
		t.Errorf("the audit log has %q", got)
	}
}

func TestTheWholeClusterChangesAddress(t *testing.T) {
	r := newRig(t, colocated(tickets))
	token, port := r.carrier("r", "tickets"), r.freePorts()
	first := r.commit(token, "first")
	command := func(i int) string { return fmt.Sprintf("node set-address authority-%d --port %d", i, port(i)) }
	for i, n := range r.File.Nodes {
		r.must(r.Kill(n.Name))
		r.run(command(i) + " --offline")
	}
	for _, n := range r.File.Nodes {
		r.serve(n.Name)
	}
	r.awaitHealthy()
	for i := range r.File.Nodes {
		r.run(command(i))
	}
	r.client = r.connect(r.File.OperatorKey)
	second := r.commit(token, "second")
	r.certify("r")
	r.checkLedger("r", map[string]string{"first": first, "second": second})
}

func TestAVouchReachesANodeThatWasMovedOffline(t *testing.T) {
	r := newRig(t, colocated(tickets))
	port := r.freePorts()
	for _, n := range r.File.Nodes {
		r.must(r.Kill(n.Name))
	}
	for i, n := range r.File.Nodes[:2] {
		r.run(fmt.Sprintf("node set-address %s --port %d --offline", n.Name, port(i)))
	}
	for _, n := range r.File.Nodes[:2] {
		r.serve(n.Name)
	}
	for _, n := range r.File.Nodes[:2] {
		r.await("node vouch --note lost --stopped authority-2 "+n.Name, "no longer waits in control")
	}
}

func TestAWrongAddressCannotStopTheAuthority(t *testing.T) {
	r := newRig(t, colocated(tickets))
	r.carrier("r", "tickets")
	port, portOf := r.freePorts(), func(node int) string {
		return must.Get(url.Parse(r.File.Nodes[node].URL)).Port()
	}
	first := portOf(0)
	r.refused("node set-address authority-0 --port "+portOf(1), "is in use")
	r.refused("node set-address authority-0 --operator-port "+first, "one port twice")
	// Nothing is restarted, so the new ports are wrong.
	r.run(fmt.Sprint("node set-address authority-0 --port ", port(0)))
	r.refused(fmt.Sprint("node set-address authority-1 --port ", port(1)), "no answer from authority-0")
	r.run("revoke r --reason test --yes")
	r.run("node set-address authority-0 --port " + first)
	r.awaitHealthy()
}

func TestAServiceThatIsRefusedForAPortLeavesNoNode(t *testing.T) {
	r := newRig(t, colocated(tickets))
	first := r.freePorts()(0)
	r.run(fmt.Sprint("node add spare --like authority-0 --port ", first+2))
	r.refused(fmt.Sprint("service add notes --handler generic --port ", first), "already uses")
	// The plan does not hear of this removal.
	_, err := r.client.Cluster(client.Options{}).RemoveNode(r.ctx(), &apiv1.RemoveNodeRequest{Node: "spare"})
	r.must(err)
	r.run(fmt.Sprint("service add notes --handler generic --port ", first+2))
}

func TestANewNodeGetsNoPortThatAnotherHasForSomethingElse(t *testing.T) {
	r := newRig(t, colocated(tickets))
	first := r.freePorts()(0)
	r.run(fmt.Sprint("node add spare --like authority-0 --port ", first+5))
	// Only the last node's peer port is taken, and it is the spare's client port.
	r.refused(fmt.Sprint("service add notes --handler generic --port ", first), "already uses")
	r.refused(fmt.Sprint("node add other --like authority-0 --port ", first+6), "already uses")
	r.refused(fmt.Sprint("node add other --like authority-0 --port ", first+7), "already uses")
	r.run(fmt.Sprint("node add other --like authority-0 --port ", first))
	r.run(fmt.Sprint("node add other --like authority-0 --port ", first))
}

func TestAWrongAddressCannotStopAService(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}})
	token, port := r.carrier("r", "tickets"), r.freePorts()
	r.commit(token, "first")
	r.awaitHealthy()
	// Nothing is restarted, so the new ports are wrong.
	r.run(fmt.Sprint("node set-address tickets-0 --port ", port(0)))
	r.refused(fmt.Sprint("node set-address tickets-1 --port ", port(1)), "no answer from tickets-0")
	r.commit(token, "second")
}

func TestAMovedCopysCommandsLeaveTheOriginalAlone(t *testing.T) {
	r := newRig(t, colocated(tickets))
	token := r.carrier("r", "tickets")
	// Only one node is moved, so the copy's cluster file still names the original's others.
	_, inCopy := r.copyDirectory()
	r.run("node set-address authority-0 --offline" + r.portFlag() + inCopy)
	r.refused("revoke r --reason drill --yes"+inCopy, "did not answer")
	r.commit(token, "real")
}
