package archive

import (
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

type manyObjects struct {
	Store
	data map[string]string
}

func (o manyObjects) Get(name string, _, length int64) ([]byte, error) {
	data, found := o.data[name]
	if !found {
		return nil, ErrMissing
	}
	return []byte(data[:min(length, int64(len(data)))]), nil
}

func TestAPackNeverTakesTheNameOfAnother(t *testing.T) {
	byLength := func(data []byte) uint64 { return uint64(len(data)) }
	objects := manyObjects{data: map[string]string{}}
	f := Folder{Store: objects}
	for pack, data := range map[uint64]string{3: "one", 4: "four", 6: "damaged"} {
		objects.data[f.packName(pack)] = data
	}
	for data, want := range map[string]uint64{"one": 3, "two": 5, "eleven": 6} {
		p := &Pack{data: []byte(data)}
		if got := must.Get(f.freeName(p, byLength)); got != want || byLength(p.data) != want {
			t.Errorf("%q is named %d, with the content %q; want %d", data, got, p.data, want)
		}
	}
}

func TestARootsLastPackNeedsItsEarlierOnes(t *testing.T) {
	objects := manyObjects{data: map[string]string{}}
	f, last := Folder{Store: objects}, &Pack{}
	objects.data[f.packName(1)] = "rows"
	last.RestsOn([]*pb.Location{{Pack: 1}})
	must.Do(t, f.upload(last))
	clear(objects.data)
	if err := f.upload(last); !IsLoss(err) {
		t.Errorf("with the first pack lost, the upload got %v", err)
	}
}
