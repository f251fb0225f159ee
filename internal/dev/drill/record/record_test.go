package record

import (
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"
)

func TestNamesReadBack(t *testing.T) {
	r := &Record{Prefix: "drill-1-"}
	r.Roots.Reserve(12)
	r.Effects.Reserve(1000)
	id, c := r.Carriers.Add()
	*c = Carrier{Root: 11, Ordinal: 7, Answer: Confirmed}
	address := r.Address(id)
	if address != "drill-1-11/1/7" || !r.HasAddress(id, address) || r.CarrierNamed(CarrierName(id)) != id {
		t.Errorf("the carrier %q does not read back", address)
	}
	for _, foreign := range []string{
		"drill-1-12/1/7", "drill-1-11/2/7", "drill-2-11/1/7", "drill-1-11/1/8", "drill-1-11/1", "",
	} {
		if r.HasAddress(id, foreign) {
			t.Errorf("%q passes for the carrier", foreign)
		}
	}
	for id := range EffectID(1010) {
		if got, known := r.EffectKeyed(Key(id)); got != id || known != (id < 1000) {
			t.Fatalf("the key of effect %d reads as %d, %v", id, got, known)
		}
	}
	for _, id := range []string{"mail.0-5", "my-service.1-5", "mail.0-6"} {
		if got := r.ReceiptName(r.Receipt(id)); got != id {
			t.Errorf("the receipt %q reads as %q", id, got)
		}
	}
	for _, bad := range []string{"", "5", "-5", "mail.0-", "mail.0-0", "mail.0-x"} {
		if r.Receipt(bad) != 0 {
			t.Errorf("%q passes for a receipt", bad)
		}
	}
}

func TestAnEffectIsSmallAndHoldsItsLargestValues(t *testing.T) {
	var e Effect
	e.Describe(Probe, 999, 1<<20)
	if e.Class() != Probe || e.Service() != 999 || e.Size() != 1<<20 || unsafe.Sizeof(e) > 48 {
		t.Errorf("class %d, service %d, size %d, in %d bytes", e.Class(), e.Service(), e.Size(), unsafe.Sizeof(e))
	}
}

func TestSlabKeepsWhatManyGoroutinesAdd(t *testing.T) {
	const writers, each = 4, chunkLen
	var slab Slab[uint32, uint32]
	var adding sync.WaitGroup
	for range writers {
		adding.Go(func() {
			for range each {
				id, item := slab.Add()
				*item = id + 1
			}
		})
	}
	adding.Wait()
	var intact atomic.Int64
	slab.InParallel(7, func(from, to uint32) {
		for id := from; id < to; id++ {
			if *slab.At(id) == id+1 {
				intact.Add(1)
			}
		}
	})
	if intact.Load() != writers*each {
		t.Errorf("%d of %d items are intact", intact.Load(), writers*each)
	}
	slab.Reserve(chunkLen - 1)
	if id, items := slab.ReserveTogether(3); &items[2] != slab.At(id+2) {
		t.Error("items that were reserved together straddle two chunks")
	}
}
