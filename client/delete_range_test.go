package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestRangeDeleteIsReplayedOnlyAfterEarlierCall(t *testing.T) {
	for name, test := range map[string]struct {
		options                      []Option
		isOwnAttempt                 bool
		expectReplayed, expectNewKey bool
	}{
		"earlier call":  {options: []Option{WithIdempotencyKey("id")}, expectReplayed: true},
		"own attempt":   {options: []Option{WithIdempotencyKey("id")}, isOwnAttempt: true},
		"generated key": {expectNewKey: true},
	} {
		var isNewKey atomic.Bool
		c := startMock(t, func(e exchange) *pb.Response {
			response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Replayed: true}
			if isNewKey.Store(e.DeleteRange.IsNewKey); !e.DeleteRange.IsRemainder {
				response.ReplayedForWriteId = test.isOwnAttempt
				response.Remainder = &pb.DeleteRangeRequest{Start: []byte("m"), End: []byte("z"), IdempotencyKey: []byte("next"), IsRemainder: true}
			}
			return response
		}).connect(Config{})
		result, err := c.DeleteRange(t.Context(), "a", "z", test.options...)
		require.NoError(t, err)
		require.Equal(t, test.expectReplayed, result.Replayed, name)
		require.Equal(t, test.expectNewKey, isNewKey.Load(), name)
	}
}

func TestEachPartOfRangeDeleteHasItsOwnTimeout(t *testing.T) {
	var requestCount atomic.Int64
	c := startMock(t, func(e exchange) *pb.Response {
		response := newApplied()
		if clockOffset.Add(int64(testTimeout / 4)); requestCount.Add(1) < 10 {
			response.Remainder = &pb.DeleteRangeRequest{Start: append(e.FirstKey(), 'a'), End: []byte("z"), IdempotencyKey: []byte("next")}
		}
		return response
	}).connect(Config{AttemptTimeout: time.Hour})
	_, err := c.DeleteRange(t.Context(), "a", "z")
	require.NoError(t, err)
	require.EqualValues(t, 10, requestCount.Load())
}
