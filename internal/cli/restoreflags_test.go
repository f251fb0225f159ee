package cli

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestEveryFieldThatARestorePrintsHasItsFlag(t *testing.T) {
	for path, message := range map[string]proto.Message{
		"service set": &apiv1.ProxySettings{}, "service declare": &apiv1.Declarations{},
		"provider set": &apiv1.Provider{},
	} {
		command, _, err := newRootCommand().Find(strings.Fields(path))
		if err != nil {
			t.Fatal(err)
		}
		var check func(protoreflect.FieldDescriptors)
		check = func(fields protoreflect.FieldDescriptors) {
			for i := range fields.Len() {
				switch field := fields.Get(i); {
				case flagOf(field) == "":
				case field.Message() != nil:
					check(field.Message().Fields())
				case command.Flag(flagOf(field)) == nil:
					t.Errorf("a restore would print `%s --%s`; add %s to otherFlags", path, flagOf(field), field.Name())
				}
			}
		}
		check(message.ProtoReflect().Descriptor().Fields())
	}
}
