package statepb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestLoggedCopyRateWithCallersUnknownFieldApplies(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	request := &pb.SetCopyRateRequest{SplitId: 1, CopyBytesPerSecond: 2000}
	request.ProtoReflect().SetUnknown(unknownField)
	logged, err := (&Control{Command: &Control_SetCopyRate{SetCopyRate: request}}).MarshalVT()
	require.NoError(t, err)

	control, err := DecodeControl(logged)
	require.NoError(t, err)
	require.True(t, control.GetSetCopyRate().EqualVT(&pb.SetCopyRateRequest{SplitId: 1, CopyBytesPerSecond: 2000}))
	_, err = DecodeControl(append(logged, unknownField...))
	require.ErrorContains(t, err, "field 99")
}
