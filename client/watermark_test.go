package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestWaitingWriteHoldsOnlyItsShardsWatermark(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	result := submitPut(c, "a")
	receive().respond(newApplied(cluster.newRoute(2, 1, "", "m", 0), cluster.newRoute(3, 1, "m", "", 0)))
	waitForValue(t, result)

	submitPut(c, "z")
	waiting := receive()
	for range 3 {
		result, next := submitPut(c, "a"), receive()
		require.Equal(t, next.WriteID().Sequence, next.WriteID().Watermark)
		require.NotEqual(t, waiting.WriteID().ClientLow, next.WriteID().ClientLow)
		next.respond(newApplied())
		waitForValue(t, result)
	}

	redirect := newRejection(ReasonOverloaded, "busy")
	redirect.Routes = append(redirect.Routes, cluster.newRoute(4, 2, "m", "t", 0), cluster.newRoute(5, 2, "t", "", 0))
	waiting.respond(redirect)
	require.True(t, waiting.WriteID().EqualVT(receive().WriteID()), "a retry at a child keeps the write's ID")
}

func TestConflictWithLostValueRestartsWithNewSequence(t *testing.T) {
	cluster, receive := startManualMock(t)
	result := submitPut(cluster.connect(Config{}), "a")
	first := receive()
	first.respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: &pb.Failure{Reason: ReasonInvalid, ConflictValueLost: true}})
	second := receive()
	require.Equal(t, second.WriteID().Sequence, second.WriteID().Watermark)
	require.NotEqual(t, [2]uint64{first.WriteID().ClientLow, first.WriteID().Sequence}, [2]uint64{second.WriteID().ClientLow, second.WriteID().Sequence})
	require.False(t, second.WriteID().InDoubt)
	second.respond(newApplied())
	waitForValue(t, result)
}
