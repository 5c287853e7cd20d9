package splitkvv1

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// FingerprintBytes is the length of TxnRequest.ComputeFingerprint.
	FingerprintBytes = 16
	// TxnAttemptLifetime is the time from an attempt's start to its deadline.
	TxnAttemptLifetime = 10 * time.Second
)

// NeedsCoordinator reports whether the transaction, which may be nil or invalid, spans partitions or has a get.
func (r *TxnRequest) NeedsCoordinator() bool {
	if len(r.GetMutations()) == 0 {
		return false
	}
	firstKey := r.Mutations[0].GetKey()
	isForeign := func(key []byte) bool {
		return !bytes.Equal(key, firstKey) && !bytes.Equal(keys.Partition(key), keys.Partition(firstKey))
	}
	for _, mutation := range r.Mutations {
		if mutation.GetKind() == Mutation_KIND_GET || isForeign(mutation.GetKey()) {
			return true
		}
	}
	for _, condition := range r.Conditions {
		if isForeign(condition.GetKey()) {
			return true
		}
	}
	return false
}

// IsReadOnly reports whether the transaction, which may be nil, stores nothing, so that it may run any number of times.
func (r *TxnRequest) IsReadOnly() bool {
	return r != nil && len(r.IdempotencyKey) == 0 && !slices.ContainsFunc(r.Mutations, func(m *Mutation) bool { return m.Kind != Mutation_KIND_GET })
}

// ComputeFingerprint returns the digest that ties an idempotency key to the transaction's operations.
func (r *TxnRequest) ComputeFingerprint() []byte {
	content, _ := (&TxnRequest{Conditions: r.Conditions, Mutations: r.Mutations}).MarshalVT() // cannot fail
	digest := sha256.Sum256(content)
	return digest[:FingerprintBytes:FingerprintBytes]
}

// ComputeNormalizedFingerprint is ComputeFingerprint with each condition on version 0 as KIND_ABSENT,
// which clients use interchangeably. It returns nil if there is no such condition.
func (r *TxnRequest) ComputeNormalizedFingerprint() []byte {
	var conditions []*Condition
	for index, condition := range r.Conditions {
		if condition.GetKind() == Condition_KIND_VERSION_EQUALS && condition.Version == 0 {
			if conditions == nil {
				conditions = slices.Clone(r.Conditions)
			}
			conditions[index] = &Condition{Kind: Condition_KIND_ABSENT, Key: condition.Key}
		}
	}
	if conditions == nil {
		return nil
	}
	return (&TxnRequest{Conditions: conditions, Mutations: r.Mutations}).ComputeFingerprint()
}

// GetFirstKey returns the key of the first mutation. A phase may have only conditions.
func (r *TxnRequest) GetFirstKey() []byte {
	if len(r.Mutations) == 0 {
		return r.Conditions[0].GetKey()
	}
	return r.Mutations[0].GetKey()
}

// IsTxnStep reports whether the request is a step of two-phase commit, which only nodes may send.
func (r *Request) IsTxnStep() bool { return r.Txn.GetPhase() != nil || r.Resolution != nil }

// TxnAttemptID identifies a TxnAttempt.
type TxnAttemptID struct{ High, Low uint64 }

// Compare orders IDs as 128-bit numbers.
func (id TxnAttemptID) Compare(other TxnAttemptID) int {
	return cmp.Or(cmp.Compare(id.High, other.High), cmp.Compare(id.Low, other.Low))
}

// ID returns the attempt's ID, or zero if a is nil.
func (a *TxnAttempt) ID() TxnAttemptID { return TxnAttemptID{a.GetIdHigh(), a.GetIdLow()} }

// StartTime returns the coordinator's cluster time when the attempt began.
func (a *TxnAttempt) StartTime() ids.Timestamp {
	return ids.Timestamp(a.DeadlineMicros).Add(-TxnAttemptLifetime)
}

// ComparePriority is negative if a precedes other in the total order that prevents deadlocks.
func (a *TxnAttempt) ComparePriority(other *TxnAttempt) int {
	return cmp.Or(cmp.Compare(a.PriorityMicros, other.PriorityMicros), a.ID().Compare(other.ID()))
}

// TxnCommit is all that a participant needs of an attempt's decision. Version is zero unless the attempt has committed.
type TxnCommit struct {
	Version uint64
	// Time may be nil.
	Time *TxnCommitTime
	// Result may be nil unless a participant stores it.
	Result *TxnResult
	// MayBeLost is Response.CommitMayBeLost.
	MayBeLost bool
}

// GetCommit takes the applied response of a commit, or of a resolution that went to the home. Only Result aliases it.
func (r *Response) GetCommit() TxnCommit {
	return TxnCommit{r.Version, r.CommitTime.CloneVT(), &TxnResult{Counters: r.Counters, Records: r.Records}, r.CommitMayBeLost}
}

// SetCommit is the inverse of GetCommit. It copies commit.Result.
func (r *Response) SetCommit(commit TxnCommit) {
	result := commit.Result.CloneVT()
	r.Version, r.CommitTime, r.Counters, r.Records = commit.Version, commit.Time, result.GetCounters(), result.GetRecords()
}

// GetReplayedHome returns the partition that decided the write whose result r replays, given the partition of its first key.
func (r *Response) GetReplayedHome(firstPartition []byte) []byte {
	if len(r.TxnHome) > 0 {
		return r.TxnHome
	}
	return firstPartition
}

// NewRelease returns the resolution that removes the locks of participant, and writes its records unless commit is zero.
// It copies commit.Result.
func NewRelease(attempt *TxnAttempt, participant *TxnParticipant, commit TxnCommit) *TxnResolution {
	release := &TxnResolution{
		Kind: TxnResolution_KIND_RELEASE, Attempt: attempt, Participant: participant, CommitVersion: commit.Version, CommitTime: commit.Time,
	}
	if participant.GetStoresResult() && commit.Version != 0 {
		release.CommitResult = commit.Result.CloneVT()
	}
	release.CommitMayBeLost = commit.MayBeLost
	return release
}

// GetCommit returns the commit of a release. r may be nil.
func (r *TxnResolution) GetCommit() TxnCommit {
	return TxnCommit{r.GetCommitVersion(), r.GetCommitTime(), r.GetCommitResult(), r.GetCommitMayBeLost()}
}

// HasParticipantResult reports whether the phase, which may be nil, is a commit whose result another partition stores.
func (p *TxnPhase) HasParticipantResult() bool {
	return slices.ContainsFunc(p.GetParticipants(), (*TxnParticipant).GetStoresResult)
}

// HasParticipantTTL reports whether the phase, which may be nil, is a commit that starts a TTL in another partition.
func (p *TxnPhase) HasParticipantTTL() bool {
	return slices.ContainsFunc(p.GetParticipants(), (*TxnParticipant).GetHasTtl)
}

// IsLocked reports whether the request met a lock. f may be nil.
func (f *Failure) IsLocked() bool { return len(f.GetLockHolders()) > 0 }

// IsShardOverload reports whether f, which may be nil, is a reason to send the whole shard less.
func (f *Failure) IsShardOverload() bool {
	return f.GetReason() == Failure_REASON_OVERLOADED && !f.LockTimeout
}

// NewOversizedReadsFailure returns the failure of a transaction that passes MaxTxnReadBytes.
func NewOversizedReadsFailure() *Failure {
	return &Failure{
		Reason:  Failure_REASON_INVALID,
		Message: fmt.Sprintf("the keys and values that the transaction's gets return exceed %d bytes; use fewer keys", MaxTxnReadBytes),
	}
}

// CountRecordBytes returns the size of the keys and values of records.
func CountRecordBytes(records []*Record) (byteCount int) {
	for _, record := range records {
		byteCount += len(record.Key) + len(record.Value)
	}
	return byteCount
}

func (r *TxnResolution) getFirstKey() []byte {
	if r.Kind == TxnResolution_KIND_RELEASE {
		return r.Participant.GetKey()
	}
	return r.Attempt.GetHome()
}

func (r *TxnResolution) validate() error {
	if _, isKnown := TxnResolution_Kind_name[int32(r.Kind)]; !isKnown || r.Kind == TxnResolution_KIND_UNSPECIFIED || r.Attempt == nil {
		return fmt.Errorf("resolution has unknown kind %v, or no attempt", r.Kind)
	}
	return cmp.Or(ValidateRecord(r.getFirstKey(), nil), validateNoUnknownField("TxnResolution", r.unknownFields))
}
