package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// markerInfix follows the partition in the key of a marker.
const markerInfix = "~"

// Operation is one logical request, from its first attempt to its result.
type Operation struct {
	// Request must be cloned for each attempt, because a node takes ownership.
	Request *pb.Request
	// Response is the first applied or conflict response, else the last of any kind.
	Response *pb.Response

	history *History
	// markerKey is a counter that only this write increments. Its final state
	// tells whether, how often and at which version the write applied, so the
	// checker never has to guess whether a write with an unknown outcome applied.
	markerKey    []byte
	call, result instant
	mayApply     bool // some response was unknown
}

// instant orders events even within one moment of simulated time.
type instant struct {
	sequence int64
	elapsed  time.Duration
}

// History records every operation of a run, for Cluster.Check.
type History struct {
	cluster      *Cluster
	operations   []*Operation
	lastSequence int64
}

func (h *History) takeInstant() instant {
	h.lastSequence++
	return instant{h.lastSequence, h.cluster.Elapsed()}
}

// Begin records the call of a get, scan or transaction. It appends the
// increment of a marker to a transaction, whose keys must contain '#'.
func (h *History) Begin(request *pb.Request) *Operation {
	operation := &Operation{Request: request, history: h, call: h.takeInstant()}
	if txn := request.Txn; txn != nil {
		operation.markerKey = fmt.Appendf(nil, "%s%s%d", keys.Partition(request.FirstKey()), markerInfix, len(h.operations))
		txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: operation.markerKey, Delta: 1})
	}
	h.operations = append(h.operations, operation)
	return operation
}

func isMarker(key []byte) bool {
	return bytes.HasPrefix(key[len(keys.Partition(key)):], []byte(markerInfix))
}

func isDecided(response *pb.Response) bool {
	return response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED || response.GetOutcome() == pb.Outcome_OUTCOME_CONFLICT
}

// IsApplied reports whether the caller has heard that the operation succeeded.
func (o *Operation) IsApplied() bool { return o.Response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED }

// Finish records a response. A write that is retried with its WriteID or
// idempotency key may get several, of which the decided ones must agree.
func (o *Operation) Finish(response *pb.Response) {
	c, first := o.history.cluster, o.Response
	o.mayApply = o.mayApply || response.Outcome == pb.Outcome_OUTCOME_UNKNOWN
	switch {
	case !isDecided(first):
		o.Response, o.result = response, o.history.takeInstant()
	case isDecided(response) && o.Request.IsWrite():
		if response.Outcome != first.Outcome || response.Version != first.Version ||
			!slices.Equal(response.Counters, first.Counters) || !response.Current.EqualVT(first.Current) {
			c.Failf("a retry of %v returned %v", o, response)
		}
	}
}

func (o *Operation) String() string {
	return fmt.Sprintf("[%v, %v] {%v} -> {%v}", o.call.elapsed, o.result.elapsed, o.Request, o.Response)
}

// CountApplied returns the number of successful writes and reads so far.
func (h *History) CountApplied() (writeCount, readCount int) {
	for _, operation := range h.operations {
		switch {
		case !operation.IsApplied():
		case operation.Request.IsWrite():
			writeCount++
		default:
			readCount++
		}
	}
	return writeCount, readCount
}

// MeasureWritePause returns the longest time from the call of a write to its
// result, or to the present if it has no decided result.
func (h *History) MeasureWritePause() (longest time.Duration, slowest *Operation) {
	for _, operation := range h.operations {
		end := h.cluster.Elapsed()
		if isDecided(operation.Response) {
			end = operation.result.elapsed
		}
		if latency := end - operation.call.elapsed; operation.Request.IsWrite() && latency > longest {
			longest, slowest = latency, operation
		}
	}
	return longest, slowest
}

// checkMarkers compares each write's outcome with the final records.
func (h *History) checkMarkers(final map[string]*pb.Record) {
	c := h.cluster
	for _, operation := range h.operations {
		for _, seen := range operation.Response.GetRecords() {
			if isMarker(seen.Key) && !seen.EqualVT(final[string(seen.Key)]) {
				c.Failf("a read saw {%v}, which ended as {%v}", seen, final[string(seen.Key)])
			}
		}
		if operation.markerKey == nil {
			continue
		}
		marker := final[string(operation.markerKey)]
		switch {
		case marker == nil && operation.IsApplied():
			c.Failf("lost write: %v", operation)
		case marker == nil:
		case string(marker.Value) != "1":
			c.Failf("write applied %s times: %v", marker.Value, operation)
		case operation.IsApplied():
			if marker.Version != operation.Response.Version {
				c.Failf("write is stored with version %d: %v", marker.Version, operation)
			}
		case isDecided(operation.Response) || operation.Response != nil && !operation.mayApply:
			c.Failf("refused write applied with version %d: %v", marker.Version, operation)
		}
	}
}
