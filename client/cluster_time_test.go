package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// rejectPassedDeadline answers as a shard whose log time is mockClusterTime, or returns nil.
func rejectPassedDeadline(e exchange, logTimeMicros int64) *pb.Response {
	if e.WriteID().DeadlineMicros >= mockClusterTime.UnixMicro() {
		return nil
	}
	rejection := newRejection(ReasonDeadlinePassed, "write deadline passed")
	rejection.Failure.ShardTimeMicros = logTimeMicros
	return rejection
}

func TestWrongClockOfOneNodeDoesNotSettleWriteEarly(t *testing.T) {
	for name, logTimeMicros := range map[string]int64{"leader tells its log time": mockClusterTime.UnixMicro(), "leader tells none": 0} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			deadlines := make(chan time.Time, 1)
			cluster := startMock(t, func(e exchange) *pb.Response {
				rejection := rejectPassedDeadline(e, logTimeMicros)
				if rejection == nil {
					deadlines <- time.UnixMicro(e.WriteID().DeadlineMicros)
					cancel()
				}
				return rejection
			})
			cluster.nodes[0].clockError.Store(int64(time.Hour))
			cluster.nodes[0].isTimeUnconfirmed.Store(true)
			start := time.Now()
			_, err := cluster.connect(Config{}).Put(ctx, "seat", nil)

			var unknown *UnknownError
			require.ErrorAs(t, err, &unknown)
			settleDelay := waitForValue(t, deadlines).Sub(mockClusterTime) + pb.SettleDelay
			require.GreaterOrEqual(t, unknown.SettledAt.Sub(start), settleDelay)
			if logTimeMicros != 0 {
				require.Less(t, time.Until(unknown.SettledAt), pb.MaxWriteDeadline)
			}
		})
	}
}

func TestUnansweredWriteWithoutConfirmedTimeCannotApply(t *testing.T) {
	cluster, receive := startManualMock(t)
	cluster.nodes[0].isTimeUnconfirmed.Store(true)
	c := cluster.connect(Config{})
	result := submitPut(c, "seat")
	require.EqualValues(t, timeQueryDeadline, receive().WriteID().DeadlineMicros)
	c.Close()
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, waitForValue(t, result).Outcome)
}

func TestWriteAppliesThroughNodeWhoseTimeIsBehind(t *testing.T) {
	for _, isUnconfirmed := range []bool{false, true} {
		cluster := startMock(t, func(e exchange) *pb.Response {
			if rejection := rejectPassedDeadline(e, mockClusterTime.UnixMicro()); rejection != nil {
				return rejection
			}
			return newApplied()
		})
		cluster.nodes[0].clockError.Store(int64(-time.Hour))
		cluster.nodes[0].isTimeUnconfirmed.Store(isUnconfirmed)
		_, err := cluster.connect(Config{}).Put(t.Context(), "seat", nil)
		require.NoError(t, err)
	}
}

func TestWriteInDoubtKeepsItsDeadline(t *testing.T) {
	cluster, receive := startManualMock(t)
	cluster.nodes[0].clockError.Store(int64(-time.Hour))
	result := submitPut(cluster.connect(Config{}), "seat")
	receive().respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})
	second := receive()
	second.respond(rejectPassedDeadline(second, mockClusterTime.UnixMicro()))
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, waitForValue(t, result).Outcome)
}

func TestOnlyPromptResponseSetsClusterTimeBack(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	result := submitPut(c, "seat")
	delayed := receive()
	clockOffset.Add(int64(20 * time.Second))
	delayed.respond(newApplied())
	waitForValue(t, result)
	require.GreaterOrEqual(t, c.GetClusterTime().Sub(mockClusterTime), 20*time.Second)

	cluster.nodes[0].clockError.Store(int64(-time.Hour))
	for start := time.Now(); c.GetClusterTime().After(mockClusterTime); {
		require.Less(t, time.Since(start), testTimeout)
		result = submitPut(c, "seat")
		receive().respond(newApplied())
		waitForValue(t, result)
	}
}
