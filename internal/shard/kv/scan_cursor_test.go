package kv

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// sparseSource holds p#a, then absentCount copies of absentRow, then p#z.
type sparseSource struct {
	mapSource
	absentRow                 []byte
	absentCount, visitedCount int
}

func (s *sparseSource) Scan(span keys.Span, visit func(key, row []byte) bool) error {
	visitRow := func(key string, row []byte) bool {
		storeKey := keys.AppendRecordKey(nil, []byte(key))
		if !span.Contains(storeKey) {
			return true
		}
		s.visitedCount++
		return visit(storeKey, row)
	}
	more := visitRow("p#a", AppendRecordHeader(nil, 1, 0))
	for index := 0; more && index < s.absentCount; index++ {
		more = visitRow(fmt.Sprintf("p#m%07d", index), s.absentRow)
	}
	if more {
		visitRow("p#z", AppendRecordHeader(nil, 1, 0))
	}
	return nil
}

func TestAbsentRowsEndPageButNotSnapshot(t *testing.T) {
	const snapshotID = 7
	largeExpiredRow := append(AppendRecordHeader(nil, 1, 1), make([]byte, pb.MaxValueBytes)...)
	for maxVisitedCount, source := range map[int]*sparseSource{
		pb.MaxSnapshotSkippedRows + 3: {absentCount: 2 * pb.MaxSnapshotSkippedRows},
		128:                           {absentCount: 1000, absentRow: largeExpiredRow},
	} {
		reader := Reader{Source: source, LogTime: 2, PinSource: func() uint64 { return snapshotID }}
		var records []*pb.Record
		for request := (&pb.Request{Scan: &pb.ScanRequest{End: []byte("p$"), PinSnapshot: true}}); ; {
			source.visitedCount = 0
			response, err := reader.Read(request)
			require.NoError(t, err)
			require.LessOrEqual(t, source.visitedCount, maxVisitedCount)
			records = append(records, response.Records...)
			if request.Scan.Start, request.Scan.Cursor = response.NextStart, response.Cursor; len(response.NextStart) == 0 {
				break
			}
			reader.SnapshotID = GetSnapshotID(request)
			require.EqualValues(t, snapshotID, reader.SnapshotID)
		}
		require.Len(t, records, 2)
	}
}

func TestPlainPagePinsNothingAndReportsDivision(t *testing.T) {
	// PinSource is nil, and a pin would first need a later log time.
	reader := Reader{Source: &sparseSource{absentCount: 2 * pb.MaxSnapshotSkippedRows}, Now: 5, LatestExpiry: 9}
	response, err := reader.Read(&pb.Request{Scan: &pb.ScanRequest{Start: []byte("p#b")}})
	require.NoError(t, err)
	require.Empty(t, response.Records)
	require.Empty(t, response.Cursor)
	require.True(t, response.DividesPartition)
}

func TestAbsentRowsLeaveLaterPartitionToNextPage(t *testing.T) {
	page := newScanPage(&pb.ScanRequest{})
	more := page.addRow([]byte("o#a"), record{version: 1})
	for index := 0; more && index < 2*pb.MaxSnapshotSkippedRows; index++ {
		more = page.addRow(fmt.Appendf(nil, "p#m%07d", index), record{})
	}
	require.Equal(t, "p#", string(page.nextStart))
}

func TestCursorOutlivesSnapshotOnlyIfReturnedRecordsAreUnchanged(t *testing.T) {
	s := newTestShard(t)
	for _, key := range []string{"p#a", "p#c", "p#e", "p#g", "p#i", "p#k", "q#a"} {
		s.storeLargestValue([]byte(key))
	}
	readPage := func(source mapSource, previous *pb.Response) *pb.Response {
		reader := Reader{Source: source, PinSource: func() uint64 { return 7 }}
		response, err := reader.Read(&pb.Request{Scan: &pb.ScanRequest{Start: previous.NextStart, Cursor: previous.Cursor, PinSnapshot: true}})
		require.NoError(t, err)
		return response
	}
	second := readPage(s.rows, readPage(s.rows, &pb.Response{NextStart: []byte("p#b")}))
	newRow := AppendRecordHeader(nil, 99, 0)
	for _, test := range []struct {
		key    string
		row    []byte
		isLost bool
	}{
		{"p#a", newRow, false}, {"p#k", newRow, false}, {"p#d", nil, false},
		{"p#b", newRow, true}, {"p#c", newRow, true}, {"p#e", nil, true}, {"p#f", newRow, true}, {"p#i", newRow, true}, {"p#j", newRow, true},
	} {
		changed := maps.Clone(s.rows)
		changed[string(keys.AppendRecordKey(nil, []byte(test.key)))] = test.row
		response := readPage(changed, second)
		require.Equal(t, test.isLost, response.Failure.GetSnapshotLost(), test.key)
		if !test.isLost {
			require.Len(t, response.Records, 1)
			require.Equal(t, "p$", string(response.NextStart))
		}
	}
}
