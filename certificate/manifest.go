package certificate

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/rootfence/rootfence/ident"
)

const manifestDomain = "rootfence manifest v1\n"

// Entry is one carrier of a manifest, as it stood at the cut.
type Entry struct {
	Carrier ident.Carrier
	// Parent has the ordinal 0 for a child of the carrier's birth root itself.
	Parent     ident.Carrier
	Name, Kind string
	// Services is sorted, and not empty.
	Services []string
	// Shared says that another root may hold the carrier. One that was born
	// under another root counts as shared, whatever this says.
	Shared bool
}

func (e *Entry) sharedUnder(root ident.Root) bool { return e.Shared || e.Carrier.Birth != root }

// digestManifest finds the digest that every leaf names, so that the
// authority alone cannot drop or alter a carrier afterwards.
func (ev *evidence) digestManifest(in *Input) (err error) {
	switch {
	case in.Stop != nil:
		return ev.digestStop(in)
	case in.Services == nil && (len(in.Layouts) > 0 || in.Format == PackedFormat):
		return errors.New("it has layouts or a packed manifest, and lists no services of its root")
	case in.Services == nil:
		ev.manifestDigest = ManifestDigest(in.Root, pointersTo(in.Manifest))
		return nil
	case in.Format == FirstFormat:
		return errors.New("a certificate of the first format lists no services of its root")
	}
	if ev.packed, err = pack(in.Root, in.Services, in.Manifest, in.Seals.set()); err != nil {
		return err
	}
	ev.manifestDigest = in.Layouts.Bind(ev.packed.Digest())
	return in.Layouts.check()
}

func pointersTo(entries []Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for i := range entries {
			if !yield(&entries[i]) {
				return
			}
		}
	}
}

// ManifestDigest hashes a frozen manifest as version 1 did, in the order given. The sequence may reuse its Entry.
func ManifestDigest(root ident.Root, entries iter.Seq[*Entry]) [32]byte {
	const flushAt = 3 << 10
	hash := sha256.New()
	buf := appendField(append(make([]byte, 0, 4<<10), manifestDomain...), string(root))
	for e := range entries {
		buf = e.appendTo(buf, root)
		if len(buf) >= flushAt {
			hash.Write(buf)
			buf = buf[:0]
		}
	}
	hash.Write(buf)
	return [32]byte(hash.Sum(buf[:0]))
}

func (e *Entry) appendTo(b []byte, root ident.Root) []byte {
	b = e.Carrier.AppendKey(b)
	if e.Parent.Ordinal == 0 {
		b = append(b, 0)
	} else {
		b = e.Parent.AppendKey(append(b, 1))
	}
	b = appendServices(appendField(appendField(b, e.Name), e.Kind), e.Services)
	if e.sharedUnder(root) {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendServices(b []byte, services []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(services)))
	for _, service := range services {
		b = appendField(b, service)
	}
	return b
}

func appendField[S ~string | ~[]byte](b []byte, s S) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}
