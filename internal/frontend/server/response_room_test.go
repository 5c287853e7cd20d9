package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// startSlowReaders gives readerCount connections every response that they have room for. runSweeps lets them read steadily, and complete none.
func startSlowReaders(t *testing.T, readerCount int) (other *connection, runSweeps func()) {
	small := budget.New(budget.Limits{MemoryBytes: budget.MinMemoryBytes})
	set := newConnectionSet(small, startServer(t, nil, nil).refusals)
	socket, _ := net.Pipe()
	readers := make([]*authenticatedConn, readerCount)
	for index := range readers {
		readers[index] = &authenticatedConn{Conn: discardingConn{socket}, connection: set.add(socket)}
	}
	for index := range 8 * readerCount {
		if reader := readers[index%readerCount]; reader.canKeepResponse(pb.MaxValueBytes) {
			reader.unsent.Add(pb.MaxValueBytes)
		}
	}
	return set.add(socket), func() {
		for range scarceStallTimeout/sweepInterval + 1 {
			for _, reader := range readers {
				_, err := reader.Write(make([]byte, progressBytes))
				require.NoError(t, err)
			}
			set.sweep(0)
		}
	}
}

func TestFewSlowReadersLeaveRoomForAScan(t *testing.T) {
	other, runSweeps := startSlowReaders(t, 8)
	require.True(t, other.hasResponseRoom(pb.MaxSnapshotReadBytes))
	runSweeps()
	require.Zero(t, other.set.evictedCount.Load())
}

func TestManySlowReadersAreClosedOnlyIfAnotherClientLacksRoom(t *testing.T) {
	other, runSweeps := startSlowReaders(t, 50)
	runSweeps()
	require.Zero(t, other.set.evictedCount.Load())
	require.False(t, other.hasResponseRoom(pb.MaxSnapshotReadBytes))
	runSweeps()
	require.Positive(t, other.set.evictedCount.Load())
}
