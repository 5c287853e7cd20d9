package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// maxLoadBytes bounds one request of a Load, and so one entry of a shard's log.
const maxLoadBytes = 1 << 20

// Load writes records unconditionally, for bulk import. They may be in any
// order and partition, and the last record of a repeated key wins. Each gets a
// new version above its given Version, and keeps its ExpiresAt.
//
// Load is not atomic: after an UnknownError, any of the records may have been
// written, and after a RejectedError none. If others write the same keys, use LoadIf or LoadEach.
func (c *Client) Load(ctx context.Context, records []Record) error {
	return convertPartialLoad(c.LoadEach(ctx, records, nil))
}

// convertPartialLoad returns the error of a whole load, which is not rejected once a record has been written.
func convertPartialLoad(results []LoadResult, err error) error {
	rejected, isRejected := errors.AsType[*RejectedError](err)
	if !isRejected || !slices.ContainsFunc(results, func(result LoadResult) bool { return result.Outcome == pb.Outcome_OUTCOME_APPLIED }) {
		return err
	}
	return &UnknownError{Message: "only some records are loaded: " + rejected.Message, SettledAt: time.Now(), cause: rejected.cause}
}

// LoadIf is like Load, but writes a record only if its key has the version in
// expectedVersions, or is absent if the map does not list it. It returns the
// keys that it therefore left unchanged, in ascending order.
func (c *Client) LoadIf(
	ctx context.Context, records []Record, expectedVersions map[string]uint64,
) (conflictingKeys []string, err error) {
	versions := make([]uint64, len(records))
	for index, record := range records {
		versions[index] = expectedVersions[record.Key]
	}
	results, err := c.LoadEach(ctx, records, versions)
	for index, result := range results {
		if result.Outcome == pb.Outcome_OUTCOME_CONFLICT {
			conflictingKeys = append(conflictingKeys, records[index].Key)
		}
	}
	slices.Sort(conflictingKeys)
	return slices.Compact(conflictingKeys), convertPartialLoad(results, err)
}

// LoadResult is the outcome of one record of a load.
type LoadResult struct {
	// Outcome is rejected for a record that was not sent.
	Outcome pb.Outcome
	// Version is the one that the shard assigned to the record's request, if Outcome is applied or a conflict.
	Version uint64
}

// LoadEach is like Load if expectedVersions is nil, and otherwise like LoadIf, with one version
// for each record. Also after an error, it returns the result of each record's key, so that the
// caller can repeat only the rejected records. Repeating any other could undo a later write.
// A RejectedError speaks only of those records.
func (c *Client) LoadEach(ctx context.Context, records []Record, expectedVersions []uint64) ([]LoadResult, error) {
	return c.loadParts(ctx, records, expectedVersions, func(part []*pb.Record, versions []uint64, timeout time.Duration) (*pb.Response, error) {
		load := &pb.LoadRequest{Records: part}
		if expectedVersions != nil {
			load = &pb.LoadRequest{ConditionalRecords: part, ExpectedVersions: versions}
		}
		return c.executeWithin(ctx, &pb.Request{Load: load}, timeout)
	})
}

// loadParts passes the records of each request, with their expected versions, to executePart.
func (c *Client) loadParts(
	ctx context.Context, records []Record, expectedVersions []uint64,
	executePart func(part []*pb.Record, versions []uint64, timeout time.Duration) (*pb.Response, error),
) ([]LoadResult, error) {
	results := slices.Repeat([]LoadResult{{Outcome: pb.Outcome_OUTCOME_REJECTED}}, len(records))
	if expectedVersions != nil && len(expectedVersions) != len(records) {
		return results, newInvalidError(fmt.Errorf("load has %d expectedVersions for %d records", len(expectedVersions), len(records)))
	}
	sorted, positions, err := sortRecords(records)
	if err != nil || len(sorted) == 0 {
		return results, err
	}
	keys, sortedVersions := make([][]byte, len(sorted)), make([]uint64, len(sorted))
	for position, record := range sorted {
		keys[position] = record.Key
	}
	for index, version := range expectedVersions {
		sortedVersions[positions[index]] = version
	}
	sortedResults := slices.Clone(results[:len(sorted)])
	err = c.executeByShard(ctx, keys, func(start, end int, timeout time.Duration) (int, error) {
		part := limitLoad(sorted[start:end])
		end = start + len(part)
		response, err := executePart(part, sortedVersions[start:end], timeout)
		return int(response.LoadedCount), cmp.Or(err, fillLoadResults(sortedResults[start:end], response))
	})
	for index, position := range positions {
		results[index] = sortedResults[position]
	}
	return results, err
}

// fillLoadResults sets the results of one request's records, except those that its shard did not handle.
func fillLoadResults(results []LoadResult, response *pb.Response) error {
	result := LoadResult{Outcome: pb.Outcome_OUTCOME_UNKNOWN}
	switch response.Outcome {
	case pb.Outcome_OUTCOME_REJECTED:
		return nil
	case pb.Outcome_OUTCOME_APPLIED:
		results, result = results[:min(int(response.LoadedCount), len(results))], LoadResult{response.Outcome, response.Version}
	}
	for index := range results {
		results[index] = result
	}
	for _, index := range response.ConflictingIndexes {
		if int(index) >= len(results) {
			return fmt.Errorf("node reported a conflict at index %d of %d records", index, len(results))
		}
		results[index].Outcome = pb.Outcome_OUTCOME_CONFLICT
	}
	return nil
}

// sortRecords validates the last record of each key, and returns those in key order.
// positions has, for each of records, the index of its key in sorted.
func sortRecords(records []Record) (sorted []*pb.Record, positions []int, _ error) {
	order := sortByKey(len(records), func(index int) string { return records[index].Key })
	sorted, positions = make([]*pb.Record, 0, len(records)), make([]int, len(records))
	storage := make([]pb.Record, len(records))
	now := time.Now()
	for position, index := range order {
		record := &records[index]
		positions[index] = len(sorted)
		if position+1 < len(order) && records[order[position+1]].Key == record.Key {
			continue
		}
		converted := &storage[position]
		converted.Key, converted.Value, converted.Version = []byte(record.Key), record.Value, record.Version
		var err error
		converted.ExpiresAtMicros, err = pb.ConvertExpiry(record.ExpiresAt)
		if err = cmp.Or(err, pb.ValidateLoadedVersion(record.Version, now)); err != nil {
			return nil, nil, newInvalidError(fmt.Errorf("key %.100q: %w", record.Key, err))
		}
		if err := pb.ValidateRecord(converted.Key, converted.Value); err != nil {
			return nil, nil, newInvalidError(err)
		}
		sorted = append(sorted, converted)
	}
	return sorted, positions, nil
}

// limitLoad returns the longest prefix within maxLoadBytes, or the first record.
func limitLoad(records []*pb.Record) []*pb.Record {
	byteCount := 0
	for index, record := range records {
		if byteCount += record.SizeVT(); byteCount > maxLoadBytes {
			return records[:max(index, 1)]
		}
	}
	return records
}
