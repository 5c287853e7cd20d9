package kv

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func TestPageDividesOnlyPartitionThatPassesALimit(t *testing.T) {
	value := make([]byte, pb.MaxValueBytes)
	rapid.Check(t, func(t *rapid.T) {
		request := &pb.ScanRequest{Limit: rapid.SampledFrom([]uint32{0, 1, 5, 1300}).Draw(t, "limit")}
		page, fitsPage := newScanPage(request), map[string]bool{}
		var stored [][]byte
		for partition, more := 0, true; more && partition < 9; partition++ {
			rowCount := rapid.SampledFrom([]int{1, 3, 700, 1200, pb.MaxScanLimit + 1}).Draw(t, "rowCount")
			row := record{version: 1, value: value[:rapid.SampledFrom([]int{0, 1000, len(value)}).Draw(t, "valueBytes")]}
			fitsPage[fmt.Sprint(partition, "#")] = rowCount <= int(cmp.Or(request.Limit, pb.MaxScanLimit)) &&
				rowCount*(7+len(row.value)) < pb.MaxSnapshotReadBytes
			for index := 0; more && index < rowCount; index++ {
				stored = append(stored, fmt.Appendf(nil, "%d#%05d", partition, index))
				more = page.addRow(stored[len(stored)-1], row)
			}
		}
		if page.nextStart == nil {
			require.Len(t, page.records, len(stored))
			return
		}
		last, next := page.records[len(page.records)-1].Key, stored[len(page.records)]
		if partition := keys.Partition(next); string(partition) == string(keys.Partition(last)) {
			require.False(t, fitsPage[string(partition)])
			require.Equal(t, next, page.nextStart)
		} else {
			require.Equal(t, partition, page.nextStart)
		}
	})
}

func TestBatchEndsBetweenPartitions(t *testing.T) {
	s, request := newTestShard(t), &pb.BatchGetRequest{Keys: [][]byte{[]byte("a#1"), []byte("b#1"), []byte("b#2")}}
	s.storeLargestValue(request.Keys[0])
	s.storeLargestValue(request.Keys[1])
	response, err := s.read(&pb.Request{Get: request})
	require.NoError(t, err)
	require.Len(t, response.Records, 1)
}

func TestResponseRetainsNoValueOfDroppedPartition(t *testing.T) {
	s, get := newTestShard(t), &pb.BatchGetRequest{}
	for _, key := range []string{"o#a", "p#a", "p#b", "p#c", "p#d"} {
		s.storeLargestValue([]byte(key))
		get.Keys = append(get.Keys, []byte(key))
	}
	for name, request := range map[string]*pb.Request{"scan": {Scan: &pb.ScanRequest{}}, "get": {Get: get}} {
		t.Run(name, func(t *testing.T) {
			response, err := (&Reader{Source: s.rows}).Read(request)
			require.NoError(t, err)
			require.Len(t, response.Records, 1)
			retainedBytes := 0
			for _, retained := range response.Records[:cap(response.Records)] {
				retainedBytes += len(retained.GetValue())
			}
			require.Equal(t, pb.MaxValueBytes, retainedBytes)
		})
	}
}
