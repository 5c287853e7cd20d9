package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A range delete is a chain of requests. Each deletes the part of its range that its shard owns, and
// stores the next request as an idempotency row in the partition of its own first key. That row follows
// the key through splits, merges, moves and backups. A retry therefore walks the same chain, whatever
// the shards have become, and deletes only from the first request that has no row.

func newDeleteRangeRow(request *pb.DeleteRangeRequest) *idempotencyRow {
	storeKey := keys.AppendIdempotencyKey(nil, keys.Partition(request.Range().Start), request.IdempotencyKey)
	return &idempotencyRow{hashedKey: hashKey(storeKey), fingerprint: request.ComputeFingerprint()}
}

// evaluateDeleteRange stores nothing in the retry table, because the requests of one chain may share a write ID.
func (e *Evaluator) evaluateDeleteRange(write *Write, response *pb.Response) error {
	if write.id.sequence != 0 && e.refuseWriteID(write, false, response) {
		return nil
	}
	if response.Failure = e.checkResultLocks(write); response.Failure != nil {
		setRefusalOutcome(write.id.isInDoubt, response)
		return nil
	}
	err := e.evaluateIdempotent(write, response)
	if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
		setRefusalOutcome(write.id.isInDoubt, response)
	} else if response.Replayed {
		e.renewChainRow(write, response)
		response.ReplayedForWriteId, response.Id = write.id.sequence != 0 && response.Id == write.id.computeDigest(), 0
	}
	return err
}

// newDeleteRangeResult names the write in the stored response's Id, which every release overwrites at a replay.
func newDeleteRangeResult(writeDigest uint64, response *pb.Response) result {
	stored := &pb.Response{
		Id: writeDigest, Outcome: response.Outcome, Version: response.Version, Remainder: response.Remainder, WrittenByMicros: response.WrittenByMicros,
	}
	detail, _ := stored.MarshalVT() // cannot fail
	return result{detail: detail}
}

func (id *writeID) computeDigest() uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %x %d", id.client.high, id.client.low, id.sequence))
	return binary.BigEndian.Uint64(digest[:])
}

// renewChainRow keeps a replayed part deleted only once, for as long as its caller repeats the chain for a shard that is down.
// The renewed row stores replayed.WrittenByMicros, which its expiry no longer implies.
func (e *Evaluator) renewChainRow(write *Write, replayed *pb.Response) {
	if replayed.Remainder == nil && !write.request.DeleteRange.IsRemainder {
		return
	}
	row := write.idempotency
	stored := e.idempotency.get(row.hashedKey, &row.stored)
	if expiry := e.getTTLBase(write).Add(write.getIdempotencyWindow()); expiry > stored.expiry {
		value := bytes.Clone(stored.value)
		if replayed.WrittenByMicros != 0 {
			value = newDeleteRangeResult(replayed.Id, replayed).appendTo(value[:fingerprintBytes])
		}
		e.putIdempotencyRow(row.hashedKey, record{version: e.assignVersion(), expiry: expiry, value: value})
	}
}

func (e *Evaluator) deleteOwnedPart(write *Write, response *pb.Response) {
	request := write.request.DeleteRange
	part := request.Range().Intersect(e.keyRange)
	failure := cmp.Or(e.checkFeature(ids.FeatureRangeDelete), e.txns.FindFence(part).NewFailure(), e.txns.FindRangeBlockers(part).NewFailure())
	if failure == nil {
		failure = e.deleteRange(write, part)
	}
	if failure != nil {
		setRejection(failure, response)
		return
	}
	response.Outcome, response.Version = pb.Outcome_OUTCOME_APPLIED, uint64(e.assignVersion())
	if !bytes.Equal(part.End, request.End) {
		// With the version, a later use of an expired key starts a chain of its own.
		key := sha256.Sum256(fmt.Appendf(nil, "%x %x %d", request.IdempotencyKey, part.Start, response.Version))
		response.Remainder = &pb.DeleteRangeRequest{
			Start: part.End, End: bytes.Clone(request.End), AllowUnbounded: true, IsRemainder: true, IdempotencyKey: key[:],
		}
	}
}

// deleteRange requires that the shard owns part, and that it has no lock.
func (e *Evaluator) deleteRange(write *Write, part keys.Range) *pb.Failure {
	if failure := e.checkRangeOrder(write, part); failure != nil {
		return failure
	}
	if !e.logRangeExpiries(write, part) {
		return staleExpiries
	}
	e.noteGuardedWrite(part)
	e.entry.addSpanDeletion(part.RecordSpan())
	e.records.deleteRange(e.index, part)
	return nil
}

// maxIdempotencyWindow is that of a range delete's remainder.
const maxIdempotencyWindow = 2 * pb.IdempotencyWindow

// getIdempotencyWindow lets the rows of remainders outlast each retry that has found the first row of their chain.
func (w *Write) getIdempotencyWindow() time.Duration {
	if w.request.DeleteRange.GetIsRemainder() {
		return maxIdempotencyWindow
	}
	return pb.IdempotencyWindow
}

var versionUnknown = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, Transient: true, Message: "the shard's leader has not learned the cluster version yet",
}

// checkFeature is for a request that its gateway has allowed.
func (e *Evaluator) checkFeature(feature ids.Feature) *pb.Failure {
	if e.clusterVersion.Allows(feature) {
		return nil
	}
	return versionUnknown
}

// RangeExpiries names the watched records whose expiries a range delete may have to log first.
type RangeExpiries struct {
	Watched keys.RangeSet
	// Keys has those that the leader had written when the fetch began, and that expire by CompleteThrough. The earliest come first.
	Keys            [][]byte
	CompleteThrough ids.Timestamp
	// If CompleteThrough precedes Deadline, the fetch looks for the keys in Deleted itself.
	Deadline ids.Timestamp
	Deleted  keys.Range
}

// maxRangeExpiryScanBytes keeps the time of a range delete independent of its size.
const maxRangeExpiryScanBytes = 256 << 10

// scanIfIncomplete serves a small range while the leader's index is busy with other keys. A larger one must wait for the index.
func (x *RangeExpiries) scanIfIncomplete(source RowSource) error {
	if x == nil || x.CompleteThrough >= x.Deadline {
		return nil
	}
	var due [][]byte
	parts := x.Watched.Intersect(x.Deleted)
	for _, part := range parts {
		rest, err := VisitExpiringKeys(source, part, maxRangeExpiryScanBytes/len(parts), func(key []byte, expiry ids.Timestamp) {
			if expiry <= x.Deadline {
				due = append(due, bytes.Clone(key))
			}
		})
		if rest != nil || err != nil {
			return err
		}
	}
	x.Keys, x.CompleteThrough = due, x.Deadline
	return nil
}

// logRangeExpiries reports whether it has logged every expiry that the deletion of part would hide.
func (e *Evaluator) logRangeExpiries(write *Write, part keys.Range) bool {
	if write.RangeExpiries == nil {
		return true
	}
	replaced := Write{watched: slices.Clip(write.watched)}
	for effect := range e.records.iterateRange(part) {
		if effect.isExpired(e.entry.LogTime) && write.RangeExpiries.Watched.Contains(effect.key) {
			replaced.watched = append(replaced.watched, watchedRecord{hashedKey: effect.hashedKey})
		}
	}
	return e.logReplacedExpiries(&replaced) && e.entry.LogTime <= write.RangeExpiries.CompleteThrough
}

// addSpanDeletion requires EntryFormatCompact.
func (b *entryBuilder) addSpanDeletion(span keys.Span) {
	flagsOffset := len(b.effects)
	b.addEffect(span.Start, record{})
	b.effects[flagsOffset] = effectIsSpanDeletion
	b.effects, b.byteCount = protowire.AppendBytes(b.effects, span.End), b.byteCount+len(span.End)
}
