package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

const vectors = "../../certificate/testdata/"

func readVector(t *testing.T, name string) (keys trust, envelope string) {
	must.Do(t, readJSON(vectors+"trust.json", &keys))
	return keys, string(must.Get(os.ReadFile(vectors + name + ".dsse.json")))
}

func TestACertificateNeedsEverySignature(t *testing.T) {
	keys, envelope := readVector(t, "quiescent")
	if c, err := keys.open(envelope); err != nil || !c.Final || c.Carriers[0].Accepted != 2 || len(c.digests) == 0 {
		t.Fatalf("got %+v, %v", c, err)
	}
	for _, signer := range []string{authority, payments} {
		fewer := keys
		fewer.Keys = slices.DeleteFunc(slices.Clone(keys.Keys), func(k trustedKey) bool { return k.Signer == signer })
		if _, err := fewer.open(envelope); err == nil {
			t.Errorf("it passed without the key of %s", signer)
		}
	}
}

// The authority's signature would not show these, since it can sign anything.
func TestThePredicateMustFollowFromTheEvidence(t *testing.T) {
	keys, envelope := readVector(t, "amended")
	var outer struct{ Payload []byte }
	must.Do(t, json.Unmarshal([]byte(envelope), &outer))
	for name, plant := range map[string]func(*statement){
		"nothing":             func(*statement) {},
		"a renamed carrier":   func(s *statement) { s.Carriers[0].Name += "x" },
		"another count":       func(s *statement) { s.Carriers[0].Accepted++; s.Counts.Effects++ },
		"another total":       func(s *statement) { s.Counts.Refused++ },
		"another amendment":   func(s *statement) { s.Amendments[0].Note += "x" },
		"unsigned amendments": func(s *statement) { s.SignedAmendments[0].Sig[0]++ },
		"a changed leaf":      func(s *statement) { s.Leaves[0].Body = append(s.Leaves[0].Body, 9<<3, 1) },
		"another proof":       func(s *statement) { s.Leaves[0].Batch.Proof = append(s.Leaves[0].Batch.Proof, 1) },
	} {
		var payload struct{ Predicate statement }
		must.Do(t, json.Unmarshal(outer.Payload, &payload))
		plant(&payload.Predicate)
		if err := keys.checkEvidence(&payload.Predicate); (err == nil) != (name == "nothing") {
			t.Errorf("with %s it gave %v", name, err)
		}
	}
}

func readLedger(t *testing.T, name string) (ledger []*apiv1.Receipt) {
	for line := range bytes.Lines(must.Get(os.ReadFile(vectors + name + ".jsonl"))) {
		ledger = append(ledger, &apiv1.Receipt{})
		must.Do(t, protojson.Unmarshal(line, ledger[len(ledger)-1]))
	}
	return ledger
}

func TestTheDigestCoversEveryFieldOfARow(t *testing.T) {
	keys, envelope := readVector(t, "forced")
	if _, digests := tally(readLedger(t, "forced")); !maps.Equal(digests, must.Get(keys.open(envelope)).digests) {
		t.Fatal("the true ledger does not give the signed digests")
	}
	ledger := readLedger(t, "mixed")
	row := ledger[slices.IndexFunc(ledger, func(r *apiv1.Receipt) bool { return r.AttemptId != "" })]
	_, signed := tally([]*apiv1.Receipt{row})
	if !namesItsPlace(keys.Cluster, row) {
		t.Fatalf("the true row %v is refused", row)
	}
	for fields, i := row.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		changed := changeField(row, fields.Get(i))
		_, digests := tally([]*apiv1.Receipt{changed})
		if maps.Equal(digests, signed) && namesItsPlace(keys.Cluster, changed) {
			t.Errorf("another %s goes unseen", fields.Get(i).Name())
		}
	}
}

// The tree is built from the definition, level by level, with an odd last node carried up.
func TestEveryProofLeadsToTheTop(t *testing.T) {
	for size := 1; size <= 32; size++ {
		for index := range size {
			var level [][]byte
			for i := range size {
				sum := sha256.Sum256([]byte{0, byte(i)})
				level = append(level, sum[:])
			}
			var proof []byte
			for at := index; len(level) > 1; at /= 2 {
				if at^1 < len(level) {
					proof = append(proof, level[at^1]...)
				}
				var above [][]byte
				for pair := range slices.Chunk(level, 2) {
					sum := sha256.Sum256(slices.Concat(append([][]byte{{1}}, pair...)...))
					above = append(above, [][]byte{pair[0], sum[:]}[len(pair)-1])
				}
				level = above
			}
			if top := treeHash([]byte{byte(index)}, uint32(index), uint32(size), proof); !bytes.Equal(top, level[0]) {
				t.Errorf("leaf %d of %d leads to %x", index, size, top)
			}
		}
	}
}

func TestTheVectorOfAStop(t *testing.T) {
	keys, envelope := readVector(t, "stop")
	c := must.Get(keys.open(envelope))
	e := &epoch{root: c.Root, number: c.Epoch, ledger: readLedger(t, "stop"), stop: stop{&carrier{}, &epoch{}}}
	if _, digests := tally(e.signedRows()); !c.isStop() || !maps.Equal(digests, c.digests) {
		t.Errorf("got %+v, and the rows have the digests %v", c, digests)
	}
}
