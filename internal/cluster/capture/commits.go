package capture

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage/health"
)

// A capture may hold an intent in one shard, and its commit in another. A decision outlasts its intents, and
// the captured states existed together, so an intent has committed exactly if some captured shard says so.
// Each node therefore saves the commits of all shards, and a backup gets whole transactions and no lock.

// maxResultBytes ends the results in one node's reply. The backup rejects the idempotency key of each further one.
const maxResultBytes = 1 << 20

// needsResult is true of each decision whose result the release stores under an idempotency key.
func needsResult(decision *statepb.TxnDecision) bool {
	return slices.ContainsFunc(decision.Participants, func(p *pb.TxnParticipant) bool { return p.StoresResult && p.HasTtl })
}

func (b *replyBuilder) addCommits(table *txntable.Table) {
	for decision := range table.Decisions {
		if decision.CommitVersion != 0 && b.remainingCount > 0 {
			commit := &peerpb.TxnCommit{IdHigh: decision.Attempt.IdHigh, IdLow: decision.Attempt.IdLow, Version: decision.CommitVersion, Time: decision.CommitTime}
			if needsResult(decision) && b.resultBytes < maxResultBytes {
				commit.Result, b.resultBytes = decision.Result, b.resultBytes+decision.Result.SizeVT()
			}
			b.message.Commits = append(b.message.Commits, commit)
		}
	}
}

// encodeCommits returns a CaptureMessage that has only commits, followed by its CRC-32.
func encodeCommits(commits []*peerpb.TxnCommit) []byte {
	data, _ := (&peerpb.CaptureMessage{Commits: commits}).MarshalVT() // cannot fail
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeCommits(data []byte) (map[pb.TxnAttemptID]pb.TxnCommit, error) {
	var decoded peerpb.CaptureMessage
	end := len(data) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) || decoded.UnmarshalVT(data[:end]) != nil {
		return nil, fmt.Errorf("decode the capture's committed transactions: %w", health.ErrCorruption)
	}
	commits := map[pb.TxnAttemptID]pb.TxnCommit{}
	for _, commit := range decoded.Commits {
		commits[pb.TxnAttemptID{High: commit.IdHigh, Low: commit.IdLow}] = pb.TxnCommit{Version: commit.Version, Time: commit.Time, Result: commit.Result}
	}
	return commits, nil
}

func (a *Archive) commitIntents(id uint64, reader *kv.ShardReader) error {
	if !reader.Reader.Locks.HasLocks() {
		return nil
	}
	data, err := diskio.ReadFile(a.options.FS, a.getPath(id, completeMarker))
	if err != nil {
		return err
	}
	commits, err := decodeCommits(data)
	if err != nil {
		return err
	}
	return reader.CommitIntents(commits)
}
