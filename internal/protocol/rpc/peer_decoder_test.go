package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func encodeForwards(t testing.TB, forwardCount, holdCount int) []byte {
	var holds pb.RequestBatch
	require.NoError(t, holds.UnmarshalVT(encodeHolds(t, holdCount)))
	batch := &peerpb.MessageBatch{Messages: []*peerpb.Message{{ForwardReply: &peerpb.ForwardReply{Id: 1}}}}
	for range forwardCount {
		batch.Messages = append(batch.Messages, &peerpb.Message{DiskEpoch: 1, Forward: &peerpb.Forward{Id: 2, Requests: holds.Requests, ShardId: 3}})
	}
	data, err := batch.MarshalVT()
	require.NoError(t, err)
	return data
}

func FuzzDecodePeerMessages(f *testing.F) {
	f.Add(encodeForwards(f, 0, 0))
	f.Add(encodeForwards(f, 3, 2))
	// One message, whose forward occurs twice with a request each.
	f.Add([]byte{0x0a, 8, 0x1a, 2, 0x1a, 0, 0x1a, 2, 0x1a, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual peerpb.MessageBatch
		expectedErr, err := expected.UnmarshalVTUnsafe(data), DecodePeerMessages(&actual, data)
		if err == nil {
			require.NoError(t, expectedErr)
			// EqualVT tells two NaNs apart.
			require.True(t, proto.Equal(&expected, &actual))
		} else if expectedErr == nil {
			// The generated code lets some malformed varints and groups pass.
			require.Error(t, proto.Unmarshal(data, &peerpb.MessageBatch{}))
		}
	})
}

func BenchmarkDecodePeerMessages(b *testing.B) {
	data := encodeForwards(b, 4, 8)
	for name, decode := range map[string]func(*peerpb.MessageBatch, []byte) error{
		"generated": (*peerpb.MessageBatch).UnmarshalVTUnsafe, "slabs": DecodePeerMessages,
	} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				if err := decode(&peerpb.MessageBatch{}, data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
