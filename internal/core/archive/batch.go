package archive

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A batch's object is the length of a pb.SignedBatch, that message, the notes and the rows.
const (
	maxHeaderBytes = 1 << 10
	// signedAs keeps a batch's signature from passing for any other.
	signedAs = "rootfence archive batch v1\x00"
	// folderBits of a batch's number change within one folder.
	folderBits = 12
)

func (f Folder) batchName(number uint64) string { return numberedName(f.path("stream"), number) }

func numberedName(series string, number uint64) string {
	return fmt.Sprintf("%s/%08x/%011x", series, number>>folderBits, number)
}

// Batch is a batch in the archive whose header has been read.
type Batch struct {
	*pb.BatchHeader
	signed *pb.SignedBatch
	store  Store
	name   string
	// start is where the notes begin.
	start int64
}

// OpenBatch reads a batch's header. It does not check the signature.
func (f Folder) OpenBatch(number uint64) (*Batch, error) {
	b := &Batch{BatchHeader: &pb.BatchHeader{}, signed: &pb.SignedBatch{}, store: f.Store, name: f.batchName(number)}
	data, err := f.Store.Get(b.name, 0, maxHeaderBytes)
	if err != nil {
		return nil, err
	}
	in := codec.Reader{Rest: data}
	if proto.Unmarshal(in.Bytes(), b.signed) != nil || proto.Unmarshal(b.signed.Header, b.BatchHeader) != nil {
		return nil, damaged(b.name, "its header is malformed")
	}
	if b.Info.GetNumber() != number || b.Group != f.Group || b.Generation != f.Generation ||
		max(b.Info.NotesBytes, b.Info.RowsBytes) > MaxObject {
		return nil, damaged(b.name, "its header is not this batch's")
	}
	b.start = int64(len(data) - len(in.Rest))
	return b, nil
}

// Verify checks that the batch is of the trust file's cluster, and signed by one of the signer's keys.
func (b *Batch) Verify(trust *certificate.Trust, signer string) error {
	if b.Cluster != trust.Cluster ||
		!isSigned(trust.Keys, signer, b.signed.KeyId, signedAs, b.signed.Header, b.signed.Signature) {
		return unverified(b.name, fmt.Sprintf("no key of %q in the trust file has signed it", signer))
	}
	return nil
}

// isSigned reports that the signer's key of that id has signed the message, for that purpose.
func isSigned(keys []certificate.TrustedKey, signer, keyID, purpose string, message, signature []byte) bool {
	return slices.ContainsFunc(keys, func(k certificate.TrustedKey) bool {
		return k.Signer == signer && k.ID == keyID && len(k.PublicKey) == ed25519.PublicKeySize &&
			ed25519.Verify(k.PublicKey, append([]byte(purpose), message...), signature)
	})
}

// HasKeyIn reports that the trust file has the key that is said to have signed the batch.
func (b *Batch) HasKeyIn(trust *certificate.Trust, signer string) bool {
	return hasKey(trust, signer, b.signed.KeyId)
}

// Digest covers the whole batch, and is the same whichever key has signed it.
func (b *Batch) Digest() []byte {
	sum := sha256.Sum256(b.signed.Header)
	return sum[:]
}

// Notes reads the batch's notes, for EachNote.
func (b *Batch) Notes() ([]byte, error) { return b.part(0, b.Info.NotesBytes, b.NotesSha256) }

// Rows reads the batch's rows, for EachRow.
func (b *Batch) Rows() ([]byte, error) {
	return b.part(b.Info.NotesBytes, b.Info.RowsBytes, b.RowsSha256)
}

func (b *Batch) part(offset, length uint64, digest []byte) (data []byte, err error) {
	if length > 0 {
		if data, err = b.store.Get(b.name, b.start+int64(offset), int64(length)); err != nil {
			return nil, err
		}
	}
	if sum := sha256.Sum256(data); !bytes.Equal(sum[:], digest) {
		return nil, damaged(b.name, "its content has another digest than its header says")
	}
	return data, nil
}

// NewestBatch returns the highest number that a batch has, or 0.
func (f Folder) NewestBatch() (uint64, error) { return newestIn(f.Store, f.path("stream")) }

func newestIn(store Store, series string) (uint64, error) {
	folders, err := store.List(series)
	if err != nil {
		return 0, err
	}
	for _, folder := range slices.Backward(folders) {
		if _, err := strconv.ParseUint(folder, 16, 64); err != nil {
			continue // File managers and copying tools leave files of their own.
		}
		names, err := store.List(series + "/" + folder)
		if err != nil {
			return 0, err
		}
		for _, name := range slices.Backward(names) {
			if number, err := strconv.ParseUint(name, 16, 64); err == nil {
				return number, nil
			}
		}
	}
	return 0, nil
}

// OpenSigned is OpenBatch and Verify.
func (f Folder) OpenSigned(number uint64, trust *certificate.Trust, signer string) (*Batch, error) {
	batch, err := f.OpenBatch(number)
	if err != nil {
		return nil, err
	}
	return batch, batch.Verify(trust, signer)
}

// OpenEarlier is OpenSigned for a batch that a Worker's group wrote in an earlier generation.
func (f Folder) OpenEarlier(number uint64) (*Batch, error) {
	batch, err := f.OpenBatch(number)
	if err != nil {
		return nil, err
	}
	return batch, batch.Verify(cmp.Or(f.trust.Of(batch.Cluster), f.trust), f.signer)
}

// sealed is a batch that a group still holds.
type sealed struct {
	info *pb.BatchInfo
	content
}

// RolledBackError says that the archive has history which a group's replicas have lost.
type RolledBackError struct {
	Group string
	Batch uint64
}

func (e *RolledBackError) Error() string {
	return fmt.Sprintf("the archive has history of %s that its replicas lack (batch %d), so their disks were rolled "+
		"back and revoked tokens would work again; %s", e.Group, e.Batch, rollbackAdvice)
}

const rollbackAdvice = "stop all of the group's nodes and put the newest data directories back, " +
	"or restore the archive as a new generation"

// CheckContent reads the whole batch.
func (b *Batch) CheckContent() error {
	if _, err := b.Notes(); err != nil {
		return err
	}
	_, err := b.Rows()
	return err
}

// ship uploads a batch, unless the archive has another under its number. It replaces only a damaged copy.
func (f Folder) ship(s sealed, config *Config, owner string) error {
	number, signer := s.info.Number, config.Signers[owner]
	there, err := f.OpenBatch(number)
	if err == nil {
		err = there.Verify(config.Trust, owner)
	}
	if err == nil && there.Info.TimeMs != s.info.TimeMs {
		return &RolledBackError{Group: f.Group, Batch: number}
	}
	if err == nil {
		err = there.CheckContent()
	}
	write := f.Store.Put
	if errors.Is(err, ErrMissing) {
		write = f.Store.Create
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	header := store.Encode(&pb.BatchHeader{
		Cluster: config.Trust.Cluster, Generation: f.Generation, Group: f.Group, Info: s.info,
		NotesSha256: s.notes.digest(), RowsSha256: s.rows.digest(),
	})
	signed := store.Encode(&pb.SignedBatch{
		Header: header, KeyId: signer.KeyID, Signature: ed25519.Sign(signer.Key, append([]byte(signedAs), header...)),
	})
	name, data := f.batchName(number), s.after(codec.AppendBytes(nil, signed))
	if err := write(name, data); err != nil {
		return err
	}
	return readBack(f.Store, name, data)
}
