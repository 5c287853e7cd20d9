package reportpath

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

func TestRelaysAreFewAndInTheirNodesZones(t *testing.T) {
	for _, nodeCount := range []int{1, DirectReporterCount, 600} {
		var registry []*pb.Node
		for index := range nodeCount {
			registry = append(registry, &pb.Node{Id: uint64(index + 1), Zone: fmt.Sprint(index % 3), MaxClusterVersion: uint32(ids.MaxClusterVersion)})
		}
		directCount := 0
		for _, node := range registry {
			relays := ListRelays(registry, node)
			if len(relays) == 0 {
				directCount++
				continue
			}
			require.Empty(t, ListRelays(registry, registry[relays[0]-1]))
			for _, id := range relays {
				require.Equal(t, node.Zone, registry[id-1].Zone)
			}
		}
		require.InDelta(t, min(nodeCount, DirectReporterCount), directCount, float64(nodeCount/100))
	}
}

func TestPathSkipsEverySilentRelayButFewRefusingOnes(t *testing.T) {
	p := Path{Relays: []ids.NodeID{1, 2, 3, 4}}
	p.RecordVerdict(1, directorypb.Update_VERDICT_REFUSED, 0)
	p.RecordReport(0)
	require.True(t, p.SkipSilentRelay(replyTimeout))
	require.EqualValues(t, 3, p.GetRelayID())
	p.RecordVerdict(3, directorypb.Update_VERDICT_REFUSED, time.Second)
	p.RecordVerdict(4, directorypb.Update_VERDICT_REFUSED, time.Second)
	require.EqualValues(t, 4, p.GetRelayID())
	p.RecordReport(time.Second)
	require.True(t, p.SkipSilentRelay(time.Second+replyTimeout))
	require.Zero(t, p.GetRelayID())
}

func TestSilentRelayDoublesTheTimeoutAndReturnsWithItsReply(t *testing.T) {
	p := Path{Relays: []ids.NodeID{1, 2}}
	p.RecordReport(0)
	require.True(t, p.SkipSilentRelay(replyTimeout))
	require.Zero(t, p.RecordReport(replyTimeout))
	require.False(t, p.SkipSilentRelay(2*replyTimeout))
	require.True(t, p.RecordVerdict(2, directorypb.Update_VERDICT_RELAYED, 2*replyTimeout))
	require.EqualValues(t, 1, p.RecordReport(replyTimeout+RetryInterval))
	require.False(t, p.RecordVerdict(1, directorypb.Update_VERDICT_RELAYED, replyTimeout+RetryInterval))
	require.EqualValues(t, 1, p.GetRelayID())
}

func TestSearchAsksMembersAndThenOneSuccessor(t *testing.T) {
	const selfID, memberID, liveID = 4, 3, 1
	system := &pb.Shard{Replicas: []*pb.Replica{{NodeId: memberID}}}
	for answeringID, expected := range map[ids.NodeID][]ids.NodeID{memberID: {memberID}, liveID: {liveID, memberID, 5}} {
		var p Path
		p.RecordReport(0)
		isAsked := map[ids.NodeID]bool{}
		for now := time.Duration(0); now < time.Minute; now += time.Second / 4 {
			for _, id := range p.TakeSearchTargets(selfID, system, func() []ids.NodeID { return []ids.NodeID{1, 2, 3, 4, 5} }, now) {
				if isAsked[id] = true; id == answeringID {
					p.RecordReply(id, system)
				}
			}
		}
		require.Equal(t, expected, slices.Sorted(maps.Keys(isAsked)))
	}
}
