package certificate

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
)

const (
	leafType       = "application/vnd.rootfence.leaf.v1+protobuf"
	batchType      = "application/vnd.rootfence.leaves.v2"
	amendmentsType = "application/vnd.rootfence.amendments.v2+protobuf"
)

// EncodeLeaf returns a leaf's body, for SignBatch. The same leaf always gives the same bytes.
func EncodeLeaf(leaf *leafv1.Leaf) []byte { return encode(leaf) }

func encode(message proto.Message) []byte {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		// Only text that is not UTF-8 fails, and no such text enters a log.
		panic(fmt.Sprintf("certificate: encoding a %T: %v", message, err))
	}
	return body
}

// SignLeaf signs one leaf by itself, as version 1 did.
func (s Signer) SignLeaf(leaf *leafv1.Leaf) *leafv1.SignedLeaf { return s.signAlone(leafType, leaf) }

// SignAmendments signs amendments, for Input.Amendments.
func (s Signer) SignAmendments(a *leafv1.Amendments) *leafv1.SignedLeaf {
	return s.signAlone(amendmentsType, a)
}

func (s Signer) signAlone(payloadType string, message proto.Message) *leafv1.SignedLeaf {
	body := encode(message)
	return &leafv1.SignedLeaf{Body: body, KeyId: s.KeyID, Signature: ed25519.Sign(s.Key, preAuth(payloadType, body))}
}

// SignBatch signs leaves that have their bodies, with one signature over the root of a Merkle tree.
// Each leaf gets its own proof, and shows nothing of the others but hashes.
func (s Signer) SignBatch(leaves []*leafv1.SignedLeaf) {
	size := int64(len(leaves))
	if size == 0 {
		return
	}
	tree := make(merkleTree, 0, 2*size)
	for i, l := range leaves {
		tree = append(tree, inMemory(tlog.StoredHashes(int64(i), l.Body, &tree))...)
	}
	top := inMemory(tlog.TreeHash(size, &tree))
	signature := ed25519.Sign(s.Key, batchMessage(uint32(size), top[:]))
	for i, l := range leaves {
		hashes := inMemory(tlog.ProveRecord(size, int64(i), &tree))
		proof := make([]byte, 0, len(hashes)*tlog.HashSize)
		for _, hash := range hashes {
			proof = append(proof, hash[:]...)
		}
		l.KeyId, l.Signature = s.KeyID, signature
		l.Batch = &leafv1.Batch{Index: uint32(i), Size: uint32(size), TreeHash: top[:], Proof: proof}
	}
}

// merkleTree holds the hashes that package tlog asks to have stored.
type merkleTree []tlog.Hash

func (t *merkleTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = (*t)[index]
	}
	return hashes, nil
}

// inMemory takes a result of package tlog, which fails only if its hashes cannot be read.
func inMemory[T any](result T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("certificate: building a Merkle tree: %v", err))
	}
	return result
}

func batchMessage(size uint32, treeHash []byte) []byte {
	return preAuth(batchType, append(binary.BigEndian.AppendUint32(nil, size), treeHash...))
}

// verifyLeaf checks that the leaf's own service signed it, by itself or in a batch.
func (t *Trust) verifyLeaf(l *leaf) error {
	signed, batch := l.signed, l.signed.Batch
	if batch == nil {
		return t.verify(l.Service, signed.KeyId, preAuth(leafType, signed.Body), signed.Signature)
	}
	if len(batch.TreeHash) != tlog.HashSize || len(batch.Proof)%tlog.HashSize != 0 {
		return errors.New("its batch has a malformed hash")
	}
	var proof tlog.RecordProof
	for hash := range slices.Chunk(batch.Proof, tlog.HashSize) {
		proof = append(proof, tlog.Hash(hash))
	}
	top := tlog.Hash(batch.TreeHash)
	if tlog.CheckRecord(proof, int64(batch.Size), top, int64(batch.Index), tlog.RecordHash(signed.Body)) != nil {
		return errors.New("it is not in the batch that was signed: the content was changed")
	}
	return t.verify(l.Service, signed.KeyId, batchMessage(batch.Size, batch.TreeHash), signed.Signature)
}
