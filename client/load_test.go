package client

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestLoadReportsEveryPartAfterOneFails(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	for index, bounds := range [][2]string{{"", "c"}, {"c", "d"}, {"d", ""}} {
		c.selector.Routes.Update(cluster.newRoute(uint64(2+index), 1, bounds[0], bounds[1], 0))
	}
	var results []LoadResult
	errs := make(chan error)
	go func() {
		var err error
		results, err = c.LoadEach(t.Context(), []Record{{Key: "d"}, {Key: "c"}, {Key: "b"}, {Key: "a"}, {Key: "b"}}, make([]uint64, 5))
		errs <- err
	}()
	for range 3 {
		switch e := receive(); string(e.FirstKey()) {
		case "a":
			e.respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 7, LoadedCount: 2, ConflictingIndexes: []uint32{1}})
		case "c":
			e.respond(newRejection(ReasonDiskFull, "disk full"))
		}
	}
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.unlock()
		return c.schedule.callCount == 1
	}, testTimeout, 10*time.Millisecond)
	c.Close()
	var unknown *UnknownError
	require.ErrorAs(t, waitForValue(t, errs), &unknown)
	require.True(t, unknown.SettledAt.After(time.Now()))
	conflict := LoadResult{pb.Outcome_OUTCOME_CONFLICT, 7}
	require.Equal(t, []LoadResult{
		{Outcome: pb.Outcome_OUTCOME_UNKNOWN}, {Outcome: pb.Outcome_OUTCOME_REJECTED}, conflict, {pb.Outcome_OUTCOME_APPLIED, 7}, conflict,
	}, results)
}

func TestPartsOfBatchGetShareOneTimeout(t *testing.T) {
	var requestCount atomic.Int64
	cluster := startMock(t, func(e exchange) *pb.Response {
		requestCount.Add(1)
		time.Sleep(20 * time.Millisecond)
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{{Key: e.FirstKey()}}}
	})
	var keys []string
	for index := range 100 {
		keys = append(keys, fmt.Sprint(index))
	}
	_, err := cluster.connect(Config{Timeout: 200 * time.Millisecond}).BatchGet(t.Context(), keys...)
	require.ErrorAs(t, err, new(*RejectedError))
	require.Less(t, requestCount.Load(), int64(20))
}

func TestLoadIsRejectedOnlyIfNoRecordWasWritten(t *testing.T) {
	c := startMock(t, func(e exchange) *pb.Response {
		if string(e.FirstKey()) == "z" {
			return newRejection(ReasonDiskFull, "disk full")
		}
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 7, LoadedCount: 1}
	}).connect(Config{})
	require.ErrorAs(t, c.Load(t.Context(), []Record{{Key: "z"}}), new(*RejectedError))
	records := []Record{{Key: "a"}, {Key: "z"}}
	_, conditionalErr := c.LoadIf(t.Context(), records, nil)
	for _, err := range []error{c.Load(t.Context(), records), conditionalErr} {
		require.ErrorAs(t, err, new(*UnknownError))
		require.NotErrorAs(t, err, new(*RejectedError))
		require.ErrorContains(t, err, "disk full")
	}
}
