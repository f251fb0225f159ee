package front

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
	// A page is sent once it has this many items or bytes.
	fullPage      = 1000
	fullPageBytes = 1 << 20
)

// cursor is a place in a list that spans groups.
type cursor struct {
	group topology.GroupID
	// A group continues after a number or after a key.
	number uint64
	key    []byte
	// listed counts the items before this place, in a list whose pages grow.
	listed uint64
}

// listing makes and reads the page tokens of one query. A token ends with a
// checksum over itself and the query, so that a damaged one, or one from another
// query, is refused rather than skipping items.
type listing struct{ query uint32 }

func listingOf(query proto.Message) listing {
	// Only text that is not UTF-8 fails, and the query has been checked.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(query)), query)
	return listing{crc32.ChecksumIEEE(encoded)}
}

func (l listing) token(at cursor) string {
	b := codec.AppendBytes(codec.AppendNumbers([]byte{pageTokenVersion}, uint64(at.group), at.number, at.listed), at.key)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.Update(l.query, crc32.IEEETable, b)))
}

// resume returns the groups that remain to be listed, and the place in the first of them.
func (l listing) resume(token string, groups []*topology.Group) ([]*topology.Group, cursor, error) {
	if token == "" {
		return groups, cursor{}, nil
	}
	raw, _ := base64.RawURLEncoding.DecodeString(token[:min(len(token), maxPageToken)])
	in := codec.Reader{Rest: raw}
	in.Byte()
	at := cursor{group: topology.GroupID(in.Uvarint()), number: in.Uvarint(), listed: in.Uvarint(), key: in.Bytes()}
	first := slices.IndexFunc(groups, func(g *topology.Group) bool { return g.ID == at.group })
	if first < 0 || l.token(at) != token {
		return nil, cursor{}, reason.Invalid.Errorf("pageToken is damaged or from another listing; send the last nextPageToken with the same request, or start again without one")
	}
	return groups[first:], at, nil
}

// advance moves past a group's page, whose own continuation is next. It returns the token of the new place, or "" at the end.
func (l listing) advance(groups *[]*topology.Group, next cursor) string {
	if next.number == 0 && len(next.key) == 0 {
		*groups = (*groups)[1:]
	}
	if len(*groups) == 0 {
		return ""
	}
	next.group = (*groups)[0].ID
	return l.token(next)
}
