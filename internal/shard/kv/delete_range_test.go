package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func (s *testShard) deleteRange(id *pb.WriteID) *pb.Response {
	defer s.applyAll()
	return s.executeRequest(&pb.Request{DeleteRange: &pb.DeleteRangeRequest{Start: []byte("a"), End: []byte("z"), IdempotencyKey: []byte("id"), WriteId: id}})
}

func TestRangeDeleteRecognizesItsOwnRetry(t *testing.T) {
	for _, shardEnd := range []string{"", "m"} {
		s := newTestShard(t)
		s.base.Range = keys.Range{End: []byte(shardEnd)}
		s.changeLeader()
		require.False(t, s.deleteRange(s.newWriteID(1, false)).Replayed)
		s.changeLeader()
		retry := s.deleteRange(s.newWriteID(1, true))
		require.True(t, retry.Replayed, "the remainder's key is not new")
		require.True(t, retry.ReplayedForWriteId)
		for _, id := range []*pb.WriteID{s.newWriteID(2, false), nil} {
			repeat := s.deleteRange(id)
			require.True(t, repeat.Replayed)
			require.False(t, repeat.ReplayedForWriteId)
		}
	}
}

func TestRepeatedRangeDeleteOutlastsOutageOfLaterShard(t *testing.T) {
	s := newTestShard(t)
	s.base.Range = keys.Range{End: []byte("m")}
	s.changeLeader()
	first := s.deleteRange(nil)
	for range 3 {
		s.now = s.now.Add(pb.IdempotencyWindow * 3 / 4)
		repeat := s.deleteRange(nil)
		require.True(t, repeat.Replayed)
		require.True(t, first.Remainder.EqualVT(repeat.Remainder))
	}
}
