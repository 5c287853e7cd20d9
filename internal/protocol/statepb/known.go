// Package statepb holds the stored formats of a replica.
package statepb

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// CheckKnown refuses a message that holds, at any depth, a field or an enum value
// of a newer release. A replica that ignored one would diverge from the others.
func CheckKnown(message proto.Message) error {
	return protorange.Range(message.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		switch value := last.Value.Interface().(type) {
		case protoreflect.Message:
			if unknown := value.GetUnknown(); len(unknown) > 0 {
				number, _, _ := protowire.ConsumeTag(unknown)
				return fmt.Errorf("%s has field %d, which this release does not know; upgrade the node",
					value.Descriptor().Name(), number)
			}
		case protoreflect.EnumNumber:
			if field := last.Step.FieldDescriptor(); field != nil && field.Enum().Values().ByNumber(value) == nil {
				return fmt.Errorf("%s has value %d, which this release does not know; upgrade the node", field.FullName(), value)
			}
		}
		return nil
	})
}

// DecodeControl returns the command that a replica applies, or the reason why it cannot.
func DecodeControl(data []byte) (*Control, error) {
	control := &Control{}
	if err := control.UnmarshalVT(data); err != nil {
		return nil, err
	}
	// Logs of cluster version 2 may hold a caller's unknown fields here, so no new field of this message may have an effect.
	if request := control.GetSetCopyRate(); request != nil {
		request.ProtoReflect().SetUnknown(nil)
	}
	return control, CheckKnown(control)
}
