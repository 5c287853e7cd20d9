package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestReplyWithoutConflictFlagShowsEarlierRelease(t *testing.T) {
	p, shard := newTrackerPair(), &pb.Shard{Replicas: []*pb.Replica{{NodeId: 1}, {NodeId: 2}}}
	require.True(t, p.first.HasEarlierRelease(shard), "before the first reply")
	for range 2 {
		if ping := p.first.TakeCarriedPing(2); ping != nil {
			ping.RestoresConflictValues = false
			p.second.ReceiveCarried(1, ping)
		}
		carryPing(p.second, p.first)
	}
	for range 2 {
		require.False(t, p.first.HasEarlierRelease(shard))
		require.True(t, p.second.HasEarlierRelease(shard))
		for range silenceTimeout/testTick + 1 {
			p.tick()
		}
	}
}
