package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

// digestBytes is how much of an item's SHA-256 a tombstone keeps. To pass off other bytes takes a second preimage.
const digestBytes = 12

// PackBytes is the size at which a pack is full.
const PackBytes = 16 << 20

func digestOf(item []byte) []byte {
	sum := sha256.Sum256(item)
	return sum[:digestBytes]
}

// Pack gathers the items of one object.
type Pack struct {
	data  []byte
	items []*pb.Location
	// earlier has the packs that must still be there.
	earlier []uint64
}

// RestsOn has the upload fail, with a loss, if the store no longer has the packs of these items.
func (p *Pack) RestsOn(items []*pb.Location) {
	for _, at := range items {
		p.earlier = append(p.earlier, at.Pack)
	}
}

// Add appends an item. Its location is whole once the pack has been uploaded.
func (p *Pack) Add(item []byte) *pb.Location {
	at := &pb.Location{Offset: uint32(len(p.data)), Length: uint32(len(item)), Digest: digestOf(item)}
	p.data, p.items = append(p.data, item...), append(p.items, at)
	return at
}

// packName spreads packs over folders, since a year has millions.
func (f Folder) packName(pack uint64) string { return f.path("packs/%03x/%016x", pack>>52, pack) }

// Packs returns the names of those that the store has.
func (f Folder) Packs() (packs []string, _ error) {
	folders, err := f.Store.List(f.path("packs"))
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		if _, err := strconv.ParseUint(folder, 16, 12); err != nil {
			continue // Another program has left a file here.
		}
		names, err := f.Store.List(f.path("packs/%s", folder))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			packs = append(packs, f.path("packs/%s/%s", folder, name))
		}
	}
	return packs, nil
}

// PackName returns the name of the pack that has one of a group's items.
func PackName(group string, at *pb.Location) string {
	return Folder{Generation: at.Generation, Group: group}.packName(at.Pack)
}

// nameOf returns 64 bits of a pack's hash. A longer name would make every tombstone longer.
func nameOf(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// checkPack reads a pack, whose name is its hash.
func (f Folder) checkPack(pack uint64) error {
	data, err := f.Store.Get(f.packName(pack), 0, MaxObject)
	if err == nil && nameOf(data) != pack {
		return damaged(f.packName(pack), "its content has another name")
	}
	return err
}

// freeName pads the pack until no other has its name. An object whose content has another name is a damaged one.
func (f Folder) freeName(p *Pack, nameOf func([]byte) uint64) (uint64, error) {
	for ; ; p.data = append(p.data, 0) {
		pack := nameOf(p.data)
		// The first read is short, since a store's patience grows with the length.
		there, err := f.Store.Get(f.packName(pack), 0, 1)
		if err == nil {
			there, err = f.Store.Get(f.packName(pack), 0, MaxObject)
		}
		if errors.Is(err, ErrMissing) {
			return pack, nil
		}
		if err != nil || bytes.Equal(there, p.data) || nameOf(there) != pack {
			return pack, err
		}
	}
}

// upload names the pack by its content, so a second try, or a deposed leader, can replace it only with the same.
func (f Folder) upload(p *Pack) error {
	for _, pack := range slices.Compact(p.earlier) {
		if err := f.has(f.packName(pack)); err != nil {
			return err
		}
	}
	if len(p.items) == 0 {
		return nil
	}
	pack, err := f.freeName(p, nameOf)
	if err != nil {
		return err
	}
	for _, at := range p.items {
		at.Generation, at.Pack = f.Generation, pack
	}
	return PutChecked(f.Store, f.packName(pack), p.data)
}

// markIfAfterLoss keeps the pack out of a loss that was accepted before it was written.
func (f Folder) markIfAfterLoss(p *Pack) error {
	if len(p.items) == 0 {
		return nil
	}
	accepted, err := f.hasAcceptedLoss()
	for _, at := range p.items {
		at.AfterLoss = accepted
	}
	return err
}

// PutChecked writes an object, and reads it back.
func PutChecked(store Store, name string, data []byte) error {
	if err := store.Put(name, data); err != nil {
		return err
	}
	return readBack(store, name, data)
}

func readBack(store Store, name string, data []byte) error {
	stored, err := store.Get(name, 0, int64(len(data))+1)
	if err == nil && !bytes.Equal(stored, data) {
		return damaged(name, "it was read back with other bytes")
	}
	return err
}

// Read returns an item of this group, from whichever generation wrote it.
func (f Folder) Read(at *pb.Location) ([]byte, error) {
	f.Generation = at.Generation
	name := f.packName(at.Pack)
	item, err := f.Store.Get(name, int64(at.Offset), int64(at.Length))
	if err != nil {
		return nil, packError{err, name, at.AfterLoss}
	}
	if !bytes.Equal(digestOf(item), at.Digest) {
		return nil, damaged(name, fmt.Sprintf("the %d bytes at %d have another digest", at.Length, at.Offset))
	}
	return item, nil
}

// ReadMessage is Read for an item that is a message.
func (f Folder) ReadMessage(at *pb.Location, into proto.Message) error {
	item, err := f.Read(at)
	if err != nil {
		return err
	}
	return proto.Unmarshal(item, into)
}
