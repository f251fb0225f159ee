package codec_test

import (
	"reflect"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

func FuzzFieldsReadsAsBytesDoes(f *testing.F) {
	var whole []byte
	for _, size := range []int{0, 127, 128, 1, 2} {
		whole = codec.AppendBytes(whole, make([]byte, size))
	}
	for cut := range len(whole) + 1 {
		f.Add(whole[:cut])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		together, singly := codec.Reader{Rest: data}, codec.Reader{Rest: data}
		var got [4][]byte
		together.Fields(&got[0], &got[1], &got[2], &got[3])
		for i, field := range got {
			if want := singly.Bytes(); !reflect.DeepEqual(field, want) || cap(field) != cap(want) {
				t.Errorf("field %d is %#v, want %#v", i, field, want)
			}
		}
		if !reflect.DeepEqual(together, singly) {
			t.Errorf("the reader is %+v, want %+v", together, singly)
		}
	})
}
