package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func TestOnlyOverlappingProcessesProveRestore(t *testing.T) {
	for name, test := range map[string]struct {
		epoch, bootID, startPosition, logPosition uint64
		isConsistent                              bool
		expectedPosition                          uint64
	}{
		"progress":                        {5, 1, 10, 25, true, 25},
		"reordered message":               {5, 1, 10, 15, true, 20},
		"later process":                   {5, 2, 20, 21, true, 21},
		"earlier process":                 {5, 2, 3, 10, true, 20},
		"new epoch":                       {6, 2, 0, 4, true, 4},
		"restore":                         {5, 2, 19, 19, false, 20},
		"restore that has since advanced": {5, 2, 10, 99, false, 20},
	} {
		positions := newPeerPositions([]*statepb.PeerPosition{{NodeId: 7, DiskEpoch: 5, BootId: 1, StartPosition: 10, LogPosition: 20}})
		require.Equal(t, test.isConsistent, positions.recordPosition(7, &peerpb.Message{
			DiskEpoch: test.epoch, BootId: test.bootID, StartPosition: test.startPosition, LogPosition: test.logPosition,
		}), name)
		require.Equal(t, test.expectedPosition, positions.getPosition(7).LogPosition, name)
	}
}

func TestDisconnectionSavesLastPositionOnce(t *testing.T) {
	positions := newPeerPositions(nil)
	receiveMessage := func(position, round uint64) {
		message := &peerpb.Message{DiskEpoch: 1, BootId: 7, StartPosition: 1, LogPosition: position, Round: round}
		require.True(t, positions.recordPosition(2, message) && positions.recordRound(2, message))
	}
	receiveMessage(10, 1)
	require.Len(t, positions.takeChanges(minPositionAdvance), 1)
	receiveMessage(11, 2)
	require.Empty(t, positions.takeChanges(minPositionAdvance))

	positions.recordDisconnection(2)
	saved := positions.takeChanges(minPositionAdvance)
	require.Len(t, saved, 1)
	require.Equal(t, []uint64{11, 2}, []uint64{saved[0].LogPosition, saved[0].Round})
	positions.recordDisconnection(2)
	require.Empty(t, positions.takeChanges(minPositionAdvance))
}

func TestRoundsContinueInLaterProcess(t *testing.T) {
	const sender, receiver = 1, 2
	first, observer := newPeerPositions(nil), newPeerPositions(nil)
	completeRoundTrip := func() (stored diskio.PeerPosition) {
		message := &peerpb.Message{DiskEpoch: 1, BootId: 7, Round: first.takeRound(receiver)}
		require.True(t, observer.recordPosition(sender, message) && observer.recordRound(sender, message))
		require.False(t, first.recordEcho(receiver, message.Round+1))
		require.True(t, first.recordEcho(receiver, message.Round))
		stored = diskio.PeerPosition{Peer: receiver, LocalRound: first.getPosition(receiver).LocalRound}
		first.beginRound(receiver, stored.LocalRound)
		return stored
	}
	isAccepted := func(stored diskio.PeerPosition) bool {
		next := newPeerPositions(nil)
		next.mergePositions([]diskio.PeerPosition{stored})
		for range 3 * messageCountMask { // Unanswered messages never add up to a round trip.
			next.takeRound(receiver)
		}
		return observer.recordPosition(sender, &peerpb.Message{DiskEpoch: 1, BootId: 8, StartPosition: 99, Round: next.takeRound(receiver)})
	}
	snapshot := completeRoundTrip()
	beforeLastEcho := completeRoundTrip()
	completeRoundTrip()
	require.False(t, isAccepted(snapshot))
	require.True(t, isAccepted(beforeLastEcho))
}
