package partitionread

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestReadBatchContinuesOneSnapshot(t *testing.T) {
	type exchange struct {
		requestID, responseID uint64
		failure               *pb.Failure
	}
	lost := &pb.Failure{Reason: pb.Failure_REASON_INVALID, SnapshotLost: true}
	for name, test := range map[string]struct {
		exchanges []exchange
		versions  []uint64
	}{
		"pinned": {[]exchange{{0, 5, nil}, {5, 5, nil}}, []uint64{1, 2}},
		"lost":   {[]exchange{{0, 5, nil}, {5, 0, lost}, {0, 7, nil}, {7, 7, nil}}, []uint64{3, 4}},
	} {
		requestCount := 0
		records, err := ReadBatch([][]byte{[]byte("p#a"), []byte("p#b"), []byte("q#a")}, func(get *pb.BatchGetRequest) (*pb.Response, error) {
			next := test.exchanges[requestCount]
			requestCount++
			require.Equal(t, next.requestID, get.SnapshotId, name)
			if next.failure != nil {
				return &pb.Response{Failure: next.failure}, errors.New("rejected")
			}
			return &pb.Response{SnapshotId: next.responseID, Records: []*pb.Record{{Key: get.Keys[0], Version: uint64(requestCount)}}}, nil
		}, func() {})
		require.NoError(t, err, name)
		require.Len(t, records, 2, name)
		require.Equal(t, test.versions, []uint64{records[0].Version, records[1].Version}, name)
	}
}

func TestJoinPagesRestartsOnlyAtPartitionStart(t *testing.T) {
	first, cursor := Position{Start: "p#"}, Position{Start: "p#b", Cursor: "cursor"}
	joinPages := func(start Position, lossCount int) ([]int, error) {
		requestCount := 0
		records, _, err := JoinPages(start, 0, func(start Position, _ int) ([]int, Position, error) {
			if requestCount++; start == cursor && lossCount > 0 {
				lossCount--
				return nil, Position{}, ErrSnapshotLost
			}
			return []int{requestCount}, cursor, nil
		})
		return records, err
	}
	records, err := joinPages(first, 1)
	require.NoError(t, err)
	require.Len(t, records, maxJoinedPageCount)
	require.Equal(t, 3, records[0])
	_, err = joinPages(cursor, 1)
	require.ErrorIs(t, err, ErrSnapshotLost)
	_, err = joinPages(first, maxRestartCount+1)
	require.ErrorIs(t, err, ErrSnapshotLost)
}
