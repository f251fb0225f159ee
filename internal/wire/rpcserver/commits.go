package rpcserver

import (
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// decodeCommits reads a batch of nothing but commits, with its fields in their usual order, in three
// allocations in place of five for each call. The tokens, keys and payloads point into encoded, so
// whoever keeps one keeps the whole batch. For any other message it changes nothing and returns false.
func decodeCommits(encoded []byte, into *apiv1.SinkBatch) bool {
	in := fields(encoded)
	service, calls := in.bytes(rpc.FieldSinkService), 0
	first := in
	for in.bytes(rpc.FieldSinkCalls) != nil {
		calls++
	}
	if service == nil {
		service = in.bytes(rpc.FieldSinkService)
	}
	if len(in) > 0 || calls == 0 || calls > limits.CallsPerBatch || !utf8.Valid(service) {
		return false
	}
	var slab []commitCall
	var all []*apiv1.SinkCall
	for i := range calls {
		call := fields(first.bytes(rpc.FieldSinkCalls))
		id := call.varint(rpc.FieldID)
		request := fields(call.bytes(rpc.FieldCommit))
		if request == nil || len(call) > 0 {
			return false
		}
		token := request.bytes(rpc.FieldToken)
		key := request.bytes(rpc.FieldKey)
		payload := request.bytes(rpc.FieldPayload)
		if len(request) > 0 || !utf8.Valid(token) || !utf8.Valid(key) {
			return false
		}
		if i == 0 {
			slab, all = make([]commitCall, calls), make([]*apiv1.SinkCall, calls)
		}
		c := &slab[i]
		c.request.Token, c.request.Key, c.request.Payload = codec.View(token), codec.View(key), payload
		c.call.Id, c.call.Commit, all[i] = id, &c.request, &c.call
	}
	into.Service, into.Calls = string(service), all
	return true
}

type commitCall struct {
	call    apiv1.SinkCall
	request apiv1.CommitRequest
}

// fields is the rest of a message. Its methods consume a field only if that one is next and well formed.
type fields []byte

func (f fields) startsWith(number protowire.Number, kind protowire.Type) bool {
	return len(f) > 0 && uint64(f[0]) == protowire.EncodeTag(number, kind)
}

func (f *fields) bytes(number protowire.Number) []byte {
	if f.startsWith(number, protowire.BytesType) {
		if value, n := protowire.ConsumeBytes((*f)[1:]); n > 0 {
			*f = (*f)[1+n:]
			return value[:len(value):len(value)]
		}
	}
	return nil
}

func (f *fields) varint(number protowire.Number) uint64 {
	if f.startsWith(number, protowire.VarintType) {
		if value, n := protowire.ConsumeVarint((*f)[1:]); n > 0 {
			*f = (*f)[1+n:]
			return value
		}
	}
	return 0
}
