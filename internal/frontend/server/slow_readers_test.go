package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugSlowReadersLeaveNoRoomForScan(t *testing.T) {
	set := newConnectionSet(budget.New(budget.Limits{MemoryBytes: budget.MinMemoryBytes}), startServer(t, nil, nil).refusals)
	socket, _ := net.Pipe()
	scanner := set.add(socket)
	require.True(t, scanner.unsent.HasRoom(pb.MaxSnapshotReadBytes))
	readers := make([]*authenticatedConn, 8)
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
	knownbugs.ExpectFailure(t, "LOAD-37", !scanner.unsent.HasRoom(pb.MaxSnapshotReadBytes), "8 slow readers left no room for another client's scan")
}
