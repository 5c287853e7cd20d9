// Package partitionread is the caller's side of a read that takes one partition in several responses.
//
// The leader keeps the snapshot between them, but an election, a split or its limits can
// end that. A caller that has not yet passed on any of the partition's records then starts it again.
package partitionread

import (
	"bytes"
	"errors"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// maxRestartCount bounds how often the read of one partition starts again.
const maxRestartCount = 8

// ErrSnapshotLost means that the rest of a partition cannot be read from the snapshot of its first records.
var ErrSnapshotLost = errors.New("the snapshot of a partition was lost")

// BatchResult is a prefix of a batch that ends with a whole partition.
type BatchResult struct {
	Records []*pb.Record
	// DividedIndexes are those of the records after which a node of a release without
	// snapshot_id read the rest of the partition from a later snapshot.
	DividedIndexes []int
}

// ReadBatch reads a prefix of the ascending keys. execute returns the response of a rejection beside its error.
// discard reports that the responses so far have been dropped.
func ReadBatch(ascending [][]byte, execute func(*pb.BatchGetRequest) (*pb.Response, error), discard func()) (BatchResult, error) {
	var result BatchResult
	for request, restartCount := (&pb.BatchGetRequest{Keys: ascending}), 0; ; {
		response, err := execute(request)
		switch failure := response.GetFailure(); {
		case failure.GetSnapshotLost() && restartCount == maxRestartCount:
			return BatchResult{}, err
		case failure.GetSnapshotLost():
			discard()
			result, request, restartCount = BatchResult{}, &pb.BatchGetRequest{Keys: ascending}, restartCount+1
			continue
		case failure.GetReason() == pb.Failure_REASON_INVALID && request.SnapshotId != 0:
			// The keys were valid before, so the node does not know the field.
			request = &pb.BatchGetRequest{Keys: request.Keys}
			continue
		case err != nil:
			return BatchResult{}, err
		}
		records := response.Records[:min(len(response.Records), len(request.Keys))]
		if len(result.Records) == 0 {
			result.Records = records[:len(records):len(records)]
		} else {
			if request.SnapshotId == 0 || response.SnapshotId != request.SnapshotId {
				result.DividedIndexes = append(result.DividedIndexes, len(result.Records)-1)
			}
			result.Records = append(result.Records, records...)
		}
		count := len(result.Records)
		if len(records) == 0 || count == len(ascending) || !bytes.Equal(keys.Partition(ascending[count-1]), keys.Partition(ascending[count])) {
			return result, nil
		}
		request = &pb.BatchGetRequest{Keys: ascending[count:], SnapshotId: response.SnapshotId}
	}
}
