package kv

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const (
	// A decision of stalledDecisionAge waits for a shard that does not serve.
	stalledDecisionAge = 2 * time.Second
	// The bytes of such decisions are counted once in stalledCountInterval.
	stalledCountInterval = 250 * time.Millisecond
)

// decisionResults is the leader's record of the results in its decisions.
type decisionResults struct {
	// sources has the last decision with each large record, by the hashes of its home and key. That may have been forgotten.
	sources         map[versionedKey]*statepb.TxnValueSource
	stalledBytes    int
	nextStalledTime ids.Timestamp
}

// setDecisionResult copies the result of response into decision, except for the large values that the table has; see txntable/value_sources.go.
func (e *Evaluator) setDecisionResult(decision *statepb.TxnDecision, response *pb.Response) {
	attempt, results := decision.Attempt, &e.decisionResults
	decision.Result = (&pb.TxnResult{Counters: response.Counters}).CloneVT()
	for index, read := range response.Records {
		if len(read.Value) > maxInlineReadBytes {
			key := getVersionedKey(read)
			key.hash += hashKey(attempt.Home).hash
			if source := results.sources[key]; e.txns.IsValueSource(attempt.Home, source, read.Value) {
				source.RecordIndex = uint32(index)
				decision.ValueSources = append(decision.ValueSources, source)
				read = &pb.Record{Key: read.Key, Version: read.Version, ExpiresAtMicros: read.ExpiresAtMicros}
			}
			if results.sources == nil || len(results.sources) >= maxIndexedReadCount {
				results.sources = map[versionedKey]*statepb.TxnValueSource{}
			}
			results.sources[key] = &statepb.TxnValueSource{IdHigh: attempt.IdHigh, IdLow: attempt.IdLow, SourceIndex: uint32(index)}
		}
		decision.Result.Records = append(decision.Result.Records, read.CloneVT())
	}
}

// hasRoomForResult reports whether the decision of commit may hold the records of all the transaction's gets. Large ones get half
// of the table. They stay while the first partition's shard is down, and the decisions for other shards then get another quarter.
func (e *Evaluator) hasRoomForResult(commit *Write, response *pb.Response) bool {
	byteCount := pb.CountRecordBytes(response.Records) + pb.CountRecordBytes(commit.phase.Prepared.GetRecords())
	excessBytes := e.txns.GetStats().ByteCount - maxTxnTableBytes/2
	return byteCount <= maxInlineReadBytes || (excessBytes < 0 || excessBytes < min(e.countStalledBytes(), maxTxnTableBytes/4)) && e.hasLockRoom(byteCount)
}

func (e *Evaluator) countStalledBytes() int {
	results := &e.decisionResults
	if now := e.entry.LogTime; now >= results.nextStalledTime {
		results.stalledBytes, results.nextStalledTime = 0, now.Add(stalledCountInterval)
		for decision := range e.txns.Decisions {
			if now.Sub(decision.Attempt.StartTime()) >= stalledDecisionAge {
				results.stalledBytes += decision.Result.SizeVT()
			}
		}
	}
	return results.stalledBytes
}
