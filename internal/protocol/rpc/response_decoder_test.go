package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func FuzzResponseDecoder(f *testing.F) {
	seed, err := (&pb.ResponseBatch{ClusterTimeMicros: 7, Responses: []*pb.Response{
		{Id: 1, Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{{Key: []byte("a"), Value: make([]byte, 200)}}},
		{},
		{Id: 2, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Message: "overloaded"}},
	}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected pb.ResponseBatch
		var actual ResponseDecoder
		expectedErr, err := expected.UnmarshalVTUnsafe(data), actual.UnmarshalVTUnsafe(data)
		if err == nil {
			require.NoError(t, expectedErr)
			require.True(t, proto.Equal(&expected, &actual.ResponseBatch))
		} else if expectedErr == nil {
			// The generated code lets some malformed varints and groups pass.
			require.Error(t, proto.Unmarshal(data, &pb.ResponseBatch{}))
		}
	})
}
