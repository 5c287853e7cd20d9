package kv

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// The gets of many transactions return the same version of a record, and a light client leaves its last result
// until the deadline. The leader logs such a value once, as a result of readValuesClient, and they refer to its sequence.
// Unlike a conflict's value, it is never evicted: the write has applied, so its caller cannot repeat it under a new ID.
var readValuesClient = clientID{0x726561642d76616c, 0x7565732d6b657074}

const (
	// A result keeps a value of at most maxInlineReadBytes itself.
	maxInlineReadBytes = 1 << 10
	// A shared value outlasts the deadline of its first write by readValueReuseDuration, and so serves the writes of that interval.
	readValueReuseDuration = 10 * time.Second
	maxIndexedReadCount    = 4096
)

// readValueIndex is the leader's record of recent gets. A value that is read only once has sequence zero.
type readValueIndex map[versionedKey]sharedValue

type sharedValue struct {
	sequence uint64
	deadline ids.Timestamp
}

func getVersionedKey(read *pb.Record) versionedKey {
	return versionedKey{hashKey(read.Key).hash, read.Version}
}

// findSharedValue returns the sequence that holds the value of read through deadline, or zero.
func (e *Evaluator) findSharedValue(read *pb.Record, deadline ids.Timestamp) uint64 {
	// The gets between a transaction's own writes of a key have one version, so the values must be compared.
	if shared := e.readValues[getVersionedKey(read)]; shared.deadline >= deadline &&
		bytes.Equal(e.retries.findValue(readValuesClient, shared.sequence, read), read.Value) {
		return shared.sequence
	}
	return 0
}

// newReadResult is newResult for a response with records.
func (e *Evaluator) newReadResult(write *Write, response *pb.Response) result {
	reads := response.Records
	defer func() { response.Records, response.ValueSequences = reads, nil }()
	for index, read := range reads {
		if sequence := e.shareValue(read, write.id.deadline); sequence != 0 {
			if response.ValueSequences == nil {
				response.Records, response.ValueSequences = slices.Clone(reads), make([]uint64, len(reads))
			}
			response.Records[index] = &pb.Record{Key: read.Key, Version: read.Version, ExpiresAtMicros: read.ExpiresAtMicros}
			response.ValueSequences[index] = sequence
		}
	}
	if e.needsReadRow(write, response.Records) {
		e.putReadRow(write, response.Records)
		if response.Records = nil; response.ValueSequences == nil {
			response.ValueSequences = make([]uint64, len(reads))
		}
	}
	return newResult(response)
}

// shareValue returns the sequence that holds the value of read through deadline, or zero if the result must keep it.
// A watermark frees no shared value. So only one that was read before is shared, within a share of the table.
func (e *Evaluator) shareValue(read *pb.Record, deadline ids.Timestamp) uint64 {
	if len(read.Value) <= maxInlineReadBytes || !e.clusterVersion.Allows(ids.FeatureSharedReadValues) {
		return 0
	}
	if sequence := e.findSharedValue(read, deadline); sequence != 0 {
		return sequence
	}
	key := getVersionedKey(read)
	if _, wasRead := e.readValues[key]; !wasRead {
		if e.readValues == nil || len(e.readValues) >= maxIndexedReadCount {
			e.readValues = readValueIndex{}
		}
		e.readValues[key] = sharedValue{}
		return 0
	}
	maxSharedBytes := e.maxRetryBytes / 4
	if e.getRetryPoolShare() > maxReadPoolShare {
		maxSharedBytes = e.maxRetryBytes / readShareDivisor
	}
	s, holder := e.retries.findSession(readValuesClient)
	if s == nil {
		s = &session{}
	} else if e.maxRetryBytes > 0 && !holder.isShared() && s.byteCount > maxSharedBytes && holder.endTime > e.entry.LogTime {
		return 0 // The session drops its expired values when it next changes generations.
	}
	stored := storedResult{s.getNextSequence(e.entry.LogTime), deadline.Add(readValueReuseDuration), e.detail.newConflictResult(read)}
	e.retries.add(readValuesClient, 0, stored)
	e.entry.addResult(readValuesClient, 0, stored)
	e.readValues[key] = sharedValue{stored.sequence, stored.deadline}
	return stored.sequence
}

var readValueExpired = &pb.Failure{Reason: pb.Failure_REASON_DEADLINE_PASSED, Message: "the write's deadline has passed, and its result is no longer kept"}

// restoreReadValues completes a stored response of newReadResult.
func (e *Evaluator) restoreReadValues(write *Write, stored *pb.Response) {
	if len(stored.Records) < len(stored.ValueSequences) {
		if stored.Records = e.getReadRowRecords(write); len(stored.Records) != len(stored.ValueSequences) {
			*stored = pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: readValueExpired}
			return
		}
	}
	for index, sequence := range stored.ValueSequences {
		if read := stored.Records[index]; sequence != 0 {
			if read.Value = e.retries.findValue(readValuesClient, sequence, read); read.Value == nil {
				*stored = pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: readValueExpired}
				return
			}
		}
	}
	stored.ValueSequences = nil
}
