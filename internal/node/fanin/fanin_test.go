package fanin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// newNodes puts two nodes on each machine, and the machines in three zones.
func newNodes(nodeCount int) (nodes []*pb.Node) {
	for index := range nodeCount {
		nodes = append(nodes, &pb.Node{Id: uint64(index + 1), Address: fmt.Sprint(index), Machine: fmt.Sprint(index / 2), Zone: fmt.Sprint(index / 2 % 3)})
	}
	return nodes
}

func TestHomesAreEvenlySpreadAndFailApart(t *testing.T) {
	const clientCount, nodeCount = 12_000, 12
	nodes, clientCounts, movedCount := newNodes(nodeCount+1), map[uint64]int{}, 0
	for seed := range uint64(clientCount) {
		homes := rankNodes(nodes[:nodeCount], seed, "", 2)
		require.NotEqual(t, homes[0].Zone, homes[1].Zone)
		if clientCounts[homes[0].Id]++; rankNodes(nodes, seed, "", 2)[0] != homes[0] {
			movedCount++
		}
		require.Equal(t, "1", rankNodes(nodes, seed, "1", 2)[0].Zone)
	}
	for _, node := range nodes[:nodeCount] {
		require.InEpsilon(t, clientCount/nodeCount, clientCounts[node.Id], 0.1)
	}
	require.InEpsilon(t, clientCount/(nodeCount+1), movedCount, 0.1, "clients that a new node takes")
}

func TestHomesInOneZoneAreOnDifferentMachinesAndNotDraining(t *testing.T) {
	nodes := newNodes(5)
	for _, node := range nodes {
		node.Zone = ""
	}
	nodes[4].State = pb.Node_STATE_DRAINING
	for seed := range uint64(100) {
		ranked := rankNodes(nodes, seed, "absent", 5)
		require.Len(t, ranked, 4)
		require.NotEqual(t, ranked[0].Machine, ranked[1].Machine)
	}
}

func TestAdviceFollowsSurge(t *testing.T) {
	m, now := NewMeter(Config{}, 1, func() []*pb.Node { return newNodes(8) }), time.Duration(0)
	runLoad := func(receivedRate, ledRate int, duration time.Duration) Advice {
		for end := now + duration; now < end; m.Tick(now) {
			m.CountReceived(receivedRate / 10)
			m.CountLed(ledRate/10, ledRate/10)
			now += sampleInterval
		}
		return m.GetAdvice()
	}
	require.Equal(t, Advice{MinDirectRate: 5}, runLoad(320, 2000, time.Second))
	require.Nil(t, m.GetRelayAdvice())
	require.Equal(t, Advice{MinDirectRate: 125, LeaderRate: 64_000}, runLoad(8000, 64_000, sampleInterval))
	require.Len(t, m.GetRelayAdvice().Relays, 7)
	require.EqualValues(t, batchingRate, runLoad(300_000, 64_000, sampleInterval).MinDirectRate)
	require.Equal(t, Advice{MinDirectRate: 5}, runLoad(320, 2000, 10*time.Second))
	require.Same(t, directAdvice, m.GetRelayAdvice())
}
