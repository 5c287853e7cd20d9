package server

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestSlowReadersLeaveRoomForAnotherClient(t *testing.T) {
	for _, readerCount := range []int{8, 50, 500} {
		other := addSlowReaders(t, readerCount)
		require.True(t, other.unsent.HasRoom(pb.MaxSnapshotReadBytes), "a scan beside %d readers", readerCount)
		require.True(t, other.unsent.CanKeep(pb.MaxValueBytes/2), "a large get beside %d readers", readerCount)
	}
}

// Fifty unread responses of 1 MB exceed the pool, whose overdraft keeps only smaller ones.
func TestKnownBugSlowReadersLeaveNoRoomForLargestGet(t *testing.T) {
	require.True(t, addSlowReaders(t, 0).unsent.CanKeep(pb.MaxValueBytes))
	canKeep := addSlowReaders(t, 50).unsent.CanKeep(pb.MaxValueBytes)
	knownbugs.ExpectFailure(t, "LOAD-50", !canKeep, fmt.Sprint("room for another client's get of 1 MiB beside 50 slow readers: ", canKeep))
}

// addSlowReaders lets steady readers of large records take all the memory that they can, and returns another connection.
func addSlowReaders(t *testing.T, readerCount int) *connection {
	set := newConnectionSet(budget.New(budget.Limits{MemoryBytes: budget.MinMemoryBytes}), startServer(t, nil, nil).refusals)
	socket, _ := net.Pipe()
	other := set.add(socket)
	require.True(t, other.unsent.HasRoom(pb.MaxSnapshotReadBytes))
	readers := make([]*authenticatedConn, readerCount)
	for index := range readers {
		readers[index] = &authenticatedConn{Conn: discardingConn{socket}, connection: set.add(socket)}
	}
	for index := range 8 * len(readers) {
		if reader := readers[index%len(readers)]; reader.unsent.CanKeep(pb.MaxValueBytes) {
			reader.unsent.Add(pb.MaxValueBytes)
		}
	}
	for range scarceStallTimeout/sweepInterval + 1 {
		for _, reader := range readers {
			_, err := reader.Write(make([]byte, progressBytes))
			require.NoError(t, err)
		}
		set.sweep(0)
	}
	return other
}
