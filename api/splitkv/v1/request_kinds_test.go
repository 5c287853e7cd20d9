package splitkvv1

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestEveryOperationHasItsKind(t *testing.T) {
	fields := (&Request{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Message() == nil || field.Name() == "order" {
			require.Same(t, KindNone, GetKindOfField(field.Number()))
			continue
		}
		request, copied := &Request{Order: &CommitOrder{ThroughVersion: 1}}, &Request{}
		request.ProtoReflect().Mutable(field)
		require.Equal(t, string(field.Name()), request.Kind().Name)
		require.Same(t, request.Kind(), GetKindOfField(field.Number()))
		copied.CopyOperation(request)
		require.True(t, proto.Equal(request, copied), field.Name())
	}
}

func TestRequestWithoutOperationHasNoProperties(t *testing.T) {
	request := &Request{}
	request.SetWriteID(&WriteID{})
	require.Same(t, KindNone, request.Kind())
	require.False(t, request.IsWrite())
	require.Nil(t, request.WriteID())
	require.Zero(t, request.CountElements())
}
