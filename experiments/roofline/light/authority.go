//go:build linux && amd64

package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"strconv"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

type revoke struct {
	leaves []leaf
	cut    bool
}

// authority commits a cut, gathers a leaf from each service, commits those, and signs a certificate.
type authority struct {
	node       *node
	revokes    map[name]*revoke
	text, file []byte
}

func (a *authority) propose(urgent bool, then func(), rows ...row) {
	g := a.node.byGroup[authorityGroup()]
	g.opaque, g.then, g.urgent = append(g.opaque, rows...), append(g.then, then), g.urgent || urgent
	g.want(true)
}

func (a *authority) cut(root name) {
	r := &revoke{}
	a.revokes[root] = r
	fence := func() {
		for s := range *services {
			a.node.tell(s, fFence, append([]byte{byte(s)}, root[:]...))
		}
	}
	if *overlap {
		fence()
		fence = func() {}
	}
	a.propose(true, func() { r.cut = true; fence(); a.acknowledge(root, r) }, row{Root: root, Kind: kOpaque})
}

func (a *authority) confirm(f leaf) {
	r := a.revokes[f.Root]
	r.leaves = append(r.leaves, f)
	a.acknowledge(f.Root, r)
}

func (a *authority) acknowledge(root name, r *revoke) {
	if !r.cut || len(r.leaves) < *services {
		return
	}
	delete(a.revokes, root)
	a.node.byID[operatorID()].send(fAcknowledged, root[:])
	a.propose(false, func() { a.certify(root, r.leaves) }, sys.Cast[row](sys.Bytes(r.leaves))...)
}

// certify makes a text of the real size: about 200 bytes for each carrier, and the leaves.
func (a *authority) certify(root name, leaves []leaf) {
	b, rows := a.text[:0], uint32(0)
	for c := range carriers {
		accepted := 0
		for i := range leaves {
			accepted += int(leaves[i].Counts[c])
		}
		b = strconv.AppendInt(append(append(append(b, `{"id":"`...), root[:]...), "/1/"...), int64(c), 10)
		b = append(append(b, `","name":"a-carrier-of-the-storm","kind":"task","parent":"`...), root[:]...)
		b = append(b, `/1/1","scope":0,"bucket":"accepted-before-cut","why":"","accepted":`...)
		b = strconv.AppendInt(b, int64(accepted), 10)
		b = append(b, `,"reboundTo":""},`...)
	}
	for i := range leaves {
		rows += leaves[i].Rows
	}
	a.text = base64.StdEncoding.AppendEncode(b, sys.Bytes(leaves))
	a.file = append(base64.StdEncoding.AppendEncode(a.file[:0], a.text), ed25519.Sign(sys.TestKey, a.text)...)
	a.node.byID[operatorID()].send(fCertificate, root[:], le.AppendUint32(nil, rows), a.file)
}
