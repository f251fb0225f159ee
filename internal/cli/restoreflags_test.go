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

func TestAValueThatARestorePrintsIsReadBackWhole(t *testing.T) {
	const value = "sent, delivered"
	for _, message := range []proto.Message{
		&apiv1.Jobs{Committed: []string{value}}, &apiv1.Declarations{NoEffects: []string{value}},
		&apiv1.Provider{Issuer: value}, &apiv1.Trust{Subjects: []string{value}}, &apiv1.Trust{Audience: value},
	} {
		_, printed, _ := strings.Cut(strings.Join(flagsOf(message.ProtoReflect()), "="), "=")
		var read []string
		if err := listOf(&read).Set(printed); err != nil || len(read) != 1 || read[0] != value {
			t.Errorf("%v is printed as %s, which is read as %q (%v)", message, printed, read, err)
		}
	}
}
