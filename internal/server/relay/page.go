package relay

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	pageTokenVersion = 2
	maxPageToken     = 512
)

// A page is sent once it has this many items or bytes.
const (
	FullPage      = 1000
	FullPageBytes = 1 << 20
)

// Cursor is a place in a list that spans groups.
type Cursor struct {
	group topology.GroupID
	// A group continues after a number or after a key.
	Number uint64
	Key    []byte
	// Listed counts the items before this place, in a list whose pages grow.
	Listed uint64
}

// Listing makes and reads the page tokens of one query. A token ends with a
// checksum over itself and the query, so that a damaged one, or one from another
// query, is refused rather than skipping items.
type Listing struct{ query uint32 }

// ListingOf returns the listing of a query, which must not have a page token or size.
func ListingOf(query proto.Message) Listing {
	// Only text that is not UTF-8 fails, and the query has been checked.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(query)), query)
	return Listing{crc32.ChecksumIEEE(encoded)}
}

func (l Listing) token(at Cursor) string {
	b := codec.AppendBytes(codec.AppendNumbers([]byte{pageTokenVersion}, uint64(at.group), at.Number, at.Listed),
		at.Key)
	return base64.RawURLEncoding.EncodeToString(
		binary.BigEndian.AppendUint32(b, crc32.Update(l.query, crc32.IEEETable, b)))
}

// Resume returns the groups that remain to be listed, and the place in the first of them.
func (l Listing) Resume(token string, groups []*topology.Group) ([]*topology.Group, Cursor, error) {
	if token == "" {
		return groups, Cursor{}, nil
	}
	raw, _ := base64.RawURLEncoding.DecodeString(token[:min(len(token), maxPageToken)])
	in := codec.Reader{Rest: raw}
	in.Byte()
	at := Cursor{group: topology.GroupID(in.Uvarint()), Number: in.Uvarint(), Listed: in.Uvarint(), Key: in.Bytes()}
	first := slices.IndexFunc(groups, func(g *topology.Group) bool { return g.ID == at.group })
	if first < 0 || l.token(at) != token {
		return nil, Cursor{}, reason.Invalid.Errorf(
			"pageToken is damaged or from another listing; send the last nextPageToken with the same request, " +
				"or start again without one")
	}
	return groups[first:], at, nil
}

// Advance moves past a group's page, whose own continuation is next.
// It returns the token of the new place, or "" at the end.
func (l Listing) Advance(groups *[]*topology.Group, next Cursor) string {
	if next.Number == 0 && len(next.Key) == 0 {
		*groups = (*groups)[1:]
	}
	if len(*groups) == 0 {
		return ""
	}
	next.group = (*groups)[0].ID
	return l.token(next)
}
