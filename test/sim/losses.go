package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// FirstChangingSeed and the seeds after it have an archive, and change what a restore depends on during their storm:
// services are added and grow, keys are rotated, and the store forgets.
const FirstChangingSeed = 3_000_000_000

// addedNodes is the most that host the service which is added: one for each replica.
const addedNodes = 5

func drawChanges(p *plan, random *rand.Rand) {
	p.archive.rotates, p.archive.forgets = random.IntN(2) == 0, random.IntN(2) == 0
	p.archive.batchBytes, p.archive.sweepBatches = oneOf[uint64](random, 1, 200, 0), oneOf[uint64](random, 20, 0)
	if p.grows = random.IntN(2) == 0; len(p.services) > 1 && len(p.control) >= 3 {
		last := len(p.services) - 1
		p.services, p.addedService = p.services[:last:last], p.services[last]
	}
}

// allServices includes the one that has yet to be added.
func (p *plan) allServices() []string {
	if p.addedService == "" || slices.Contains(p.services, p.addedService) {
		return p.services
	}
	return append(slices.Clip(p.services), p.addedService)
}

func (w *world) startChanges() {
	if w.plan.addedService != "" && !w.plan.addsBeside {
		w.spawn(w.addService)
	}
	if w.plan.archive.rotates {
		w.spawn(w.rotateKeys)
	}
	if w.plan.archive.forgets {
		w.spawn(w.objects.forgetNowAndThen)
	}
}

// addService does what `service add` and `bootstrap` do: three new nodes begin a new partition.
func (w *world) addService() {
	w.sleep(w.between(w.plan.storm/8, w.plan.storm/2))
	for w.changingMap {
		w.sleep(10 * time.Millisecond)
	}
	if !w.stormy {
		return
	}
	w.changingMap = true
	var state *pb.ControlState
	change := func(request *pb.ChangeControl) {
		w.persist(request, func() (done bool) {
			try := &pb.ChangeControl{Change: request.Change, Secret: operatorKey, MapVersion: w.layout.Proto.Version}
			reply, err := call(w, topology.Control, try)
			if expect(err, try); err == nil {
				state = reply
				w.learn(state)
			}
			return err == nil
		})
	}
	name := w.plan.addedService
	add := &apiv1.AddServiceRequest{Service: listedService(name)}
	var newcomers []*node
	for range w.plan.control {
		n := &node{w: w, id: topology.NodeID(len(w.nodes) + 1), media: w.blankMedia(), gone: true}
		n.backups = []media{n.clone()}
		w.nodes, newcomers, add.Nodes = append(w.nodes, n), append(newcomers, n), append(add.Nodes, nodeName(n.id))
		change(&pb.ChangeControl{Change: &pb.ChangeControl_AddNode{AddNode: &apiv1.AddNodeRequest{Node: &apiv1.Node{
			Name: nodeName(n.id), Url: fmt.Sprintf("http://n%d:1", n.id), PeerAddress: fmt.Sprintf("n%d:2", n.id),
		}}}})
	}
	change(&pb.ChangeControl{Change: &pb.ChangeControl_AddService{AddService: add}})
	for _, n := range newcomers {
		n.media, n.gone = w.blankMedia(), false
		n.state = state
		must(replica.Bootstrap(n.volume, mapOf(state).Partitions(name)[0]))
		n.backups = []media{n.clone()}
		n.start()
	}
	w.note("added a service")
	w.plan.services, w.changingMap = w.plan.allServices(), false
}

// rotateKeys changes the keys that sign batches and points. Every node knows a key before any uses it.
func (w *world) rotateKeys() {
	for w.sleep(w.between(w.plan.storm/8, w.plan.storm/2)); w.stormy; w.sleep(w.between(time.Second, w.plan.storm)) {
		w.addedKeys++
		for _, n := range w.nodes {
			if p := n.process; p != nil && p.knownKeys < w.addedKeys {
				n.crash(false)
				n.start()
				w.sleep(w.between(time.Millisecond, 300*time.Millisecond))
			}
		}
		w.usedKey = w.addedKeys
		w.note("rotated the keys")
		if n := w.node(w.layout.Groups[0].Members[0]); w.stormy && n.process != nil {
			n.crashBriefly()
		}
	}
}

func (w *world) archiveSigner(owner string, number int) certificate.Signer {
	if number == 0 {
		return w.signers[owner]
	}
	id := fmt.Sprint(owner, "-", number)
	seed := sha256.Sum256([]byte(id))
	return certificate.Signer{KeyID: id, Key: ed25519.NewKeyFromSeed(seed[:])}
}

// keysUpTo returns a trust file after that many rotations. That of the authority's nodes lacks the added service.
func (w *world) keysUpTo(rotations int, withAdded bool) *certificate.Trust {
	trust := &certificate.Trust{Version: certificate.TrustVersion, Cluster: clusterID}
	for _, owner := range append([]string{certificate.Authority}, w.plan.allServices()...) {
		for number := 0; number <= rotations && (withAdded || owner != w.plan.addedService); number++ {
			trust.Keys = append(trust.Keys, w.archiveSigner(owner, number).Trusted(owner))
		}
	}
	return trust
}

// giveKeys gives a starting node its keys.json.
func (w *world) giveKeys(c *archive.Config) {
	c.Trust, c.Signers = w.keysUpTo(w.addedKeys, true), map[string]certificate.Signer{}
	for owner := range w.signers {
		c.Signers[owner] = w.archiveSigner(owner, w.usedKey)
	}
	for number := range w.addedKeys {
		next := w.archiveSigner(certificate.Authority, number+1).Trusted(certificate.Authority)
		c.KeyChanges = append(c.KeyChanges,
			archive.SignKeyChange(clusterID, w.archiveSigner(certificate.Authority, number), next))
	}
}

// atAuthority returns the configuration as the authority's nodes have it.
func (w *world) atAuthority(c *archive.Config) *archive.Config {
	if c == nil || w.plan.addedService == "" || c.Trust.Cluster != clusterID {
		return c
	}
	own := *c
	own.Trust = w.keysUpTo(w.addedKeys, false)
	return &own
}
