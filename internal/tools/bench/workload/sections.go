package workload

import (
	"context"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// SelectSections returns the ranges of at most maxCount evenly spaced sections, in key order.
func (s *Sale) SelectSections(maxCount int) []keys.Range {
	ranges := make([]keys.Range, min(maxCount, sectionCount))
	for index := range ranges {
		section := index * sectionCount / len(ranges)
		ranges[index] = keys.Range{Start: s.layout.getSectionStart(section), End: s.layout.getSectionStart(section + 1)}
	}
	return ranges
}

// ScanRecords returns all records of keyRange.
func ScanRecords(ctx context.Context, execute Execute, keyRange keys.Range) (records []*pb.Record, err error) {
	err = scanRange(ctx, execute, keyRange, func(page []*pb.Record) error {
		records = append(records, page...)
		return nil
	})
	return records, err
}
