package workload

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// seatMapRowCount is the size of a stadium's section.
const seatMapRowCount = 1500

// NewSeatMapScan returns a scan of the size of a seat map, from a section that random selects.
func (s *Sale) NewSeatMapScan(random uint64) *pb.Request {
	return &pb.Request{Scan: &pb.ScanRequest{
		Start: s.layout.getSectionStart(int(random % sectionCount)), End: s.GetRange().End, Limit: seatMapRowCount,
	}}
}

// CheckSeatMap checks the order of records, and that each value was made for its key. It is safe for concurrent use.
func (s *Sale) CheckSeatMap(records []*pb.Record) {
	var previous []byte
	for _, record := range records {
		_, isValid := parseValue(record.Key, record.Value)
		if !isValid && bytes.Contains(record.Key, []byte(tableNames[counterTable])) {
			_, isValid = parseCount(record)
		}
		if !isValid || bytes.Compare(previous, record.Key) >= 0 {
			s.options.Report.Add(record.Key, &checker.Violation{
				Kind: checker.CorruptAnswer, Detail: "a scan returned the key out of order, or with a value that was not written to it",
			})
		}
		previous = record.Key
	}
}
