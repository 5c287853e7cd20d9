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

// ReadBatch reads a prefix of the ascending keys that ends with a whole partition. execute returns the
// response of a rejection beside its error. discard reports that the responses so far have been dropped.
func ReadBatch(ascending [][]byte, execute func(*pb.BatchGetRequest) (*pb.Response, error), discard func()) ([]*pb.Record, error) {
	var prefix []*pb.Record
	for request, restartCount := (&pb.BatchGetRequest{Keys: ascending}), 0; ; {
		response, err := execute(request)
		if response.GetFailure().GetSnapshotLost() && restartCount < maxRestartCount {
			discard()
			prefix, request, restartCount = nil, &pb.BatchGetRequest{Keys: ascending}, restartCount+1
			continue
		} else if err != nil {
			return nil, err
		}
		records := response.Records[:min(len(response.Records), len(request.Keys))]
		if len(prefix) == 0 {
			prefix = records[:len(records):len(records)]
		} else {
			prefix = append(prefix, records...)
		}
		count := len(prefix)
		if len(records) == 0 || count == len(ascending) || !bytes.Equal(keys.Partition(ascending[count-1]), keys.Partition(ascending[count])) {
			return prefix, nil
		}
		request = &pb.BatchGetRequest{Keys: ascending[count:], SnapshotId: response.SnapshotId}
	}
}
