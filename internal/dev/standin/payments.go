package standin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/rootfence/rootfence/service"
)

const maxAccountBytes = 64

// payments moves cents between accounts. A payload is
//
//	{"from": "ACCOUNT", "to": "ACCOUNT", "cents": 100, "memo": "TEXT"}
//
// where a deposit has no "from", a withdrawal has no "to", and "memo" is
// optional. The answer is the new balance of "from", or of "to" for a deposit.
//
// Accounts belong to the id of the carrier's birth root. All of that root's
// effects meet in one partition, so no result depends on how many there are.
type payments struct{}

// The text of a declined effect is replicated state, so it never comes from a library.
var (
	errMalformed = errors.New(`not a payment; send JSON like {"from":"a","to":"b","cents":100,"memo":"text"}, ` +
		`with whole cents above 0, and one or two accounts of at most 64 bytes`)
	errOverflow = errors.New("the balance would overflow; use another account")
)

func (payments) RootsShareNoState() {}

func (payments) Apply(state service.State, effect service.Effect) ([]byte, error) {
	p, ok := parsePayment(effect.Payload)
	if !ok {
		return nil, errMalformed
	}
	root := effect.Carrier.Birth.Name()
	var balance int64
	var err error
	if p.from != "" {
		if balance, err = add(state, root, p.from, -p.cents); err != nil {
			return nil, err
		}
	}
	if p.to != "" {
		received, err := add(state, root, p.to, p.cents)
		if err != nil {
			return nil, err
		}
		if p.from == "" || p.from == p.to {
			balance = received
		}
	}
	return strconv.AppendInt(nil, balance, 10), nil
}

func add(state service.State, root, account string, cents int64) (balance int64, err error) {
	// A root's id has no control characters, so no two accounts share a key.
	key := root + "\x00" + account
	balance, _ = binary.Varint(state.Get(key))
	switch {
	case cents < -balance:
		return 0, fmt.Errorf("overdraft: the account has %d cents, and %d were asked for; deposit first",
			balance, -cents)
	case cents > math.MaxInt64-balance:
		return 0, errOverflow
	}
	state.Set(key, binary.AppendVarint(nil, balance+cents))
	return balance + cents, nil
}

type payment struct {
	from, to string
	cents    int64
}

func parsePayment(payload []byte) (p payment, ok bool) {
	d := jx.GetDecoder()
	defer jx.PutDecoder(d)
	d.ResetBytes(bytes.TrimPrefix(payload, []byte("\uFEFF")))
	err := d.ObjBytes(func(d *jx.Decoder, key []byte) (err error) {
		switch {
		case string(key) == "from" && p.from == "":
			p.from, err = d.Str()
		case string(key) == "to" && p.to == "":
			p.to, err = d.Str()
		case string(key) == "cents" && p.cents == 0:
			p.cents, err = d.Int64()
		case string(key) == "memo" && d.Next() == jx.String:
			err = d.Skip()
		default:
			err = errMalformed
		}
		return err
	})
	if err != nil || d.Next() != jx.Invalid || !errors.Is(d.Skip(), io.EOF) {
		return p, false
	}
	longest := max(len(p.from), len(p.to))
	return p, p.cents > 0 && longest > 0 && longest <= maxAccountBytes
}

// MinPayment is the size of the shortest payment, in bytes.
const MinPayment = len(`{"to":"a","cents":1}`)

// AppendPayment appends a deposit of one cent, which is never declined. It has
// exactly size bytes, or MinPayment if that is more.
func AppendPayment(b []byte, size int) []byte {
	const memo = `,"memo":""`
	b = append(b, `{"to":"a","cents":1`...)
	room := size - MinPayment
	if room < len(memo) {
		return append(appendRepeated(b, ' ', room), '}')
	}
	return append(appendRepeated(append(b, `,"memo":"`...), 'x', room-len(memo)), `"}`...)
}

func appendRepeated(b []byte, c byte, n int) []byte {
	for range n {
		b = append(b, c)
	}
	return b
}
