package record

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// Keys are scrambled, because a store that is quick only for ascending keys
// would look better in the drill than it is for real workers' random ones.
const (
	scramble   = 0x9e3779b97f4a7c15
	unscramble = 0xf1de83e19937733d // scramble * unscramble = 1 mod 2^64
)

// KeyBytes is the length of a key without a stamp.
const KeyBytes = 16

// Key returns the idempotency key of an effect, if that has no stamp.
func Key(id EffectID) string { return string(AppendKey(make([]byte, 0, KeyBytes), id)) }

// AppendKey appends what Key returns.
func AppendKey(b []byte, id EffectID) []byte {
	var raw [KeyBytes / 2]byte
	binary.BigEndian.PutUint64(raw[:], (uint64(id)+1)*scramble)
	return hex.AppendEncode(b, raw[:])
}

// ReceiptID is a receipt's id in eight bytes. Equal ids have equal ReceiptIDs, and 0 is none.
type ReceiptID uint64

const sequenceBits = 48

// partitionNames numbers the partitions that receipts name. Reads take no lock.
type partitionNames struct {
	add     sync.Mutex
	numbers atomic.Pointer[map[string]ReceiptID]
}

func (p *partitionNames) number(name string) ReceiptID {
	if numbers := p.numbers.Load(); numbers != nil {
		if number, ok := (*numbers)[name]; ok {
			return number
		}
	}
	p.add.Lock()
	defer p.add.Unlock()
	next := map[string]ReceiptID{}
	if numbers := p.numbers.Load(); numbers != nil {
		maps.Copy(next, *numbers)
	}
	if _, ok := next[name]; !ok {
		next[strings.Clone(name)] = ReceiptID(len(next))
	}
	p.numbers.Store(&next)
	return next[name]
}

// Receipt packs an id of the form PARTITION-NUMBER. It returns 0 for anything else.
func (r *Record) Receipt(id string) ReceiptID {
	dash := strings.LastIndexByte(id, '-')
	sequence, err := strconv.ParseUint(id[dash+1:], 10, sequenceBits)
	if dash <= 0 || err != nil || sequence == 0 {
		return 0
	}
	return r.partitions.number(id[:dash])<<sequenceBits | ReceiptID(sequence)
}

// ReceiptName is the inverse of Receipt.
func (r *Record) ReceiptName(id ReceiptID) string {
	if numbers := r.partitions.numbers.Load(); numbers != nil && id != 0 {
		for name, number := range *numbers {
			if number == id>>sequenceBits {
				return fmt.Sprintf("%s-%d", name, id%(1<<sequenceBits))
			}
		}
	}
	return "none"
}

// PartitionNumber returns the N of the name "SERVICE.N".
func PartitionNumber(name string) int {
	number, _ := strconv.Atoi(name[strings.LastIndexByte(name, '.')+1:]) // Any other name is no added partition's.
	return number
}

// AddedPartitions returns a function that gives the number of the added partition that a receipt is from, or 0.
// It returns nil if no receipt is from one.
func (r *Record) AddedPartitions() func(ReceiptID) int {
	added := map[ReceiptID]int{}
	if numbers := r.partitions.numbers.Load(); numbers != nil {
		for name, prefix := range *numbers {
			for _, s := range r.Services {
				if number := PartitionNumber(name); number > len(s.Splits) && name == fmt.Sprint(s.Name, ".", number) {
					added[prefix] = number
				}
			}
		}
	}
	if len(added) == 0 {
		return nil
	}
	return func(id ReceiptID) int {
		if id == 0 {
			return 0
		}
		return added[id>>sequenceBits]
	}
}
