// Package rangehistory is a workload of range deletes beside writes and scans, and the check
// of its linearizability. The simulation and the tests with real processes share it.
//
// The caller repeats a write, with its idempotency key, until its outcome is known. So
// a delete that applies twice to a partition, or not at all, fits no order of that partition's operations.
package rangehistory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// keyNames follow a partition. A fourth key, expiringName, has a TTL for the checkers of watches, and is not modeled.
const (
	keyNames     = "abc"
	expiringName = "b-hold"
)

// partitionState has the value of each of keyNames, or "".
type partitionState [len(keyNames)]string

// History is safe for concurrent use.
type History struct {
	// Partitions ascend. No other workload may have a key between the first and the last.
	Partitions []string

	mutex      sync.Mutex
	operations []*Operation
	lastTime   int64
	// Until isSupported, each operation is a probe: the deletion of a range without keys. Before an upgrade, no repeat would settle it.
	isSupported bool
}

// Operation is one request, from its first attempt to its result.
type Operation struct {
	// Request must be cloned for each attempt.
	Request *pb.Request

	history              *History
	response             *pb.Response
	callTime, returnTime int64 // callTime is zero for a probe
	mayApply             bool
}

// DrawOperation begins a random operation.
func (h *History) DrawOperation(random *rand.Rand) *Operation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isSupported {
		key := []byte(h.Partitions[0])
		return &Operation{Request: &pb.Request{DeleteRange: &pb.DeleteRangeRequest{Start: key, End: keys.Successor(key), IdempotencyKey: key}}, history: h}
	}
	h.lastTime++
	operation := &Operation{Request: h.drawRequest(random, fmt.Append(nil, "range", h.lastTime)), history: h, callTime: h.lastTime}
	h.operations = append(h.operations, operation)
	return operation
}

func (h *History) drawRequest(random *rand.Rand, id []byte) *pb.Request {
	drawPartition := func() string { return h.Partitions[random.IntN(len(h.Partitions))] }
	drawKey := func() string { return drawPartition() + string(keyNames[random.IntN(len(keyNames))]) }
	first, second := drawKey(), drawKey()
	txn := &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte(first), Value: id}}, IdempotencyKey: id}
	switch random.IntN(10) {
	case 0:
		return &pb.Request{DeleteRange: &pb.DeleteRangeRequest{
			Start: []byte(min(first, second)), End: keys.Successor([]byte(max(first, second))), IdempotencyKey: id,
		}}
	case 1, 2, 3:
		return &pb.Request{Scan: &pb.ScanRequest{Start: []byte(drawPartition()), End: keys.PrefixEnd([]byte(h.Partitions[len(h.Partitions)-1]))}}
	case 4, 5:
		txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: []byte(first)}}
	case 6:
		txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_PRESENT, Key: []byte(first)}}
	case 7:
		hold := append(keys.Partition([]byte(first)), expiringName...)
		txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: hold, TtlMs: 1 + random.Uint64N(500)})
	default:
		txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte(second), Value: id})
	}
	return &pb.Request{Txn: txn}
}

// RecordResponse takes the response to the whole request, and reports whether the caller must repeat that.
func (o *Operation) RecordResponse(response *pb.Response) (mustRepeat bool) {
	h := o.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch h.lastTime++; response.Outcome {
	case pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_CONFLICT:
		o.response, o.returnTime, o.mayApply, h.isSupported = response, h.lastTime, false, true
	case pb.Outcome_OUTCOME_UNKNOWN:
		o.mayApply = o.Request.IsWrite() && o.callTime != 0
	}
	return o.mayApply
}

// applyTo returns whether the operation concerns partition, and whether state explains its response.
func (o *Operation) applyTo(partition string, state partitionState) (next partitionState, isRelevant, isValid bool) {
	next, isValid = state, true
	for index, value := range state {
		key := []byte(partition + keyNames[index:index+1])
		if deletion := o.Request.DeleteRange; deletion != nil && deletion.Range().Contains(key) {
			next[index], isRelevant = "", true
		}
		if scan := o.Request.Scan; scan != nil && (keys.Range{Start: scan.Start, End: o.response.NextStart}).Contains(key) {
			isRelevant, isValid = true, isValid && value == findValue(o.response.Records, key)
		}
		isApplied := o.response.Outcome == pb.Outcome_OUTCOME_APPLIED
		for _, condition := range o.Request.Txn.GetConditions() {
			if isMet := (value == "") == (condition.Kind == pb.Condition_KIND_ABSENT); bytes.Equal(condition.Key, key) {
				isRelevant, isValid = true, isValid && isMet == isApplied && (isApplied || value == string(o.response.Current.Value))
			}
		}
		for _, mutation := range o.Request.Txn.GetMutations() {
			if isApplied && bytes.Equal(mutation.Key, key) {
				next[index], isRelevant = string(mutation.Value), true
			}
		}
	}
	return next, isRelevant, isValid
}

func findValue(records []*pb.Record, key []byte) string {
	if index := slices.IndexFunc(records, func(record *pb.Record) bool { return bytes.Equal(record.Key, key) }); index >= 0 {
		return string(records[index].Value)
	}
	return ""
}

// Check requires that no operation must be repeated. It returns the number of applied range deletes.
func (h *History) Check() (deleteCount int, _ error) {
	for _, o := range h.operations {
		if o.mayApply {
			return 0, fmt.Errorf("the outcome of {%v} is unknown", o.Request)
		}
		if o.response != nil && o.Request.DeleteRange != nil {
			deleteCount++
		}
	}
	for _, partition := range h.Partitions {
		if err := h.checkPartition(partition); err != nil {
			return 0, err
		}
	}
	return deleteCount, nil
}

func (h *History) checkPartition(partition string) error {
	var steps []porcupine.Operation
	for _, o := range h.operations {
		if o.response == nil {
			continue
		}
		if _, isRelevant, _ := o.applyTo(partition, partitionState{}); isRelevant {
			steps = append(steps, porcupine.Operation{Input: o, Call: o.callTime, Return: o.returnTime})
		}
	}
	result, info := porcupine.CheckOperationsVerbose(porcupine.Model{
		Init: func() any { return partitionState{} },
		Step: func(state, input, _ any) (bool, any) {
			next, _, isValid := input.(*Operation).applyTo(partition, state.(partitionState))
			return isValid, next
		},
	}, steps, 5*time.Minute)
	if result == porcupine.Ok {
		return nil
	}
	const contextCount = 6
	orderedCount := 0
	for _, order := range info.PartialLinearizations()[0] {
		orderedCount = max(orderedCount, len(order))
	}
	var lines []string
	for _, step := range steps[max(orderedCount-contextCount, 0):min(orderedCount+contextCount, len(steps))] {
		o := step.Input.(*Operation)
		lines = append(lines, fmt.Sprintf("[%d, %d] {%v} -> {%.400v}", o.callTime, o.returnTime, o.Request, o.response))
	}
	return fmt.Errorf("the range deletes of partition %s are not linearizable (%s), near:\n%s", partition, result, strings.Join(lines, "\n"))
}
