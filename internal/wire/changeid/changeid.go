// Package changeid reads and writes the id by which the control group knows the attempts of one change.
package changeid

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Request is a request of the Cluster service that changes the control group's state.
type Request interface {
	proto.Message
	GetChangeId() string
}

// With returns a copy of the request that has this id, or none for "".
func With(request Request, id string) Request {
	request = proto.CloneOf(request)
	m := request.ProtoReflect()
	m.Set(m.Descriptor().Fields().ByName("change_id"), protoreflect.ValueOfString(id))
	return request
}
