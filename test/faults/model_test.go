package faults

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	keysPerPartition = 3
	// counterIndex is the key of each partition that holds a number.
	counterIndex = 2
	// maxExpiryDelay is how late the documentation lets a TTL fire.
	maxExpiryDelay = time.Second
	checkTimeout   = 2 * time.Minute
)

func formatKey(partition string, index int) []byte { return []byte(partition + strconv.Itoa(index)) }

func getKeyIndex(key []byte) int { return int(key[len(key)-1] - '0') }

// keyState is the model of one key.
type keyState struct {
	isPresent bool
	value     string
	// version is the highest one known for the key, even after its record has
	// gone. If isVersionHidden, a write with an unknown outcome set a higher one.
	version         uint64
	isVersionHidden bool
	// expiry bounds the time at which the record expires; zero without a TTL.
	expiry interval
}

// partitionState is the model of one partition.
type partitionState struct {
	keys [keysPerPartition]keyState
	// now is a lower bound of the last operation's linearization point.
	now time.Duration
}

var partitionModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{partitionState{}} },
	Step: func(state, input, _ any) (next []any) {
		op := input.(*operation)
		for _, candidate := range state.(partitionState).listExpiryOutcomes(op.interval) {
			if candidate.step(op) {
				next = append(next, candidate)
			}
		}
		return next
	},
	Equal: func(a, b any) bool { return a == b },
}).ToModel()

// listExpiryOutcomes returns every state that s can reach, by expiry alone, at some time within during.
func (s partitionState) listExpiryOutcomes(during interval) []partitionState {
	s.now = max(s.now, during.start)
	states := []partitionState{s}
	for index, key := range s.keys {
		if key.expiry == (interval{}) {
			continue
		}
		for _, expired := range states {
			expired.keys[index] = keyState{version: key.version}
			expired.now = max(expired.now, key.expiry.start)
			states = append(states, expired)
		}
	}
	return slices.DeleteFunc(states, func(state partitionState) bool {
		return state.now > during.end || slices.ContainsFunc(state.keys[:], func(key keyState) bool {
			return key.expiry != interval{} && state.now > key.expiry.end
		})
	})
}

// step applies op, and reports whether its response is the one that s gives.
func (s *partitionState) step(op *operation) bool {
	if op.txn == nil {
		return !slices.ContainsFunc(op.records, func(record *pb.Record) bool { return !s.observe(record) })
	}
	next, counters, failedKeys := s.evaluate(op)
	switch response := op.response; response.Outcome {
	case pb.Outcome_OUTCOME_APPLIED:
		for _, mutation := range op.txn.Mutations {
			if response.Version <= s.keys[getKeyIndex(mutation.Key)].version {
				return false
			}
		}
		*s = next
		return len(failedKeys) == 0 && slices.Equal(counters, response.Counters)
	case pb.Outcome_OUTCOME_CONFLICT:
		isReported := func(key []byte) bool { return bytes.Equal(key, response.Current.GetKey()) }
		return slices.ContainsFunc(failedKeys, isReported) && s.observe(response.Current)
	default:
		// An unknown write that never ran is linearized after every other operation.
		if len(failedKeys) == 0 {
			*s = next
		}
		return true
	}
}

func (s *partitionState) observe(record *pb.Record) bool {
	key := &s.keys[getKeyIndex(record.Key)]
	if !key.isPresent {
		return record.Version == 0
	}
	if key.isVersionHidden {
		if record.Version <= key.version {
			return false
		}
		key.version, key.isVersionHidden = record.Version, false
	}
	return record.Version == key.version && string(record.Value) == key.value &&
		(record.ExpiresAtMicros == 0) == (key.expiry == interval{})
}

// evaluate returns the result of op's transaction, which mutates each key at most once.
func (s partitionState) evaluate(op *operation) (next partitionState, counters []int64, failedKeys [][]byte) {
	for _, condition := range op.txn.Conditions {
		if !s.keys[getKeyIndex(condition.Key)].satisfies(condition) {
			failedKeys = append(failedKeys, condition.Key)
		}
	}
	for _, mutation := range op.txn.Mutations {
		key := &s.keys[getKeyIndex(mutation.Key)]
		var expiry interval
		if ttl := time.Duration(mutation.TtlMs) * time.Millisecond; ttl > 0 {
			expiry = interval{op.start + ttl, op.end + ttl + maxExpiryDelay}
		}
		key.version = max(key.version, op.response.Version)
		key.isVersionHidden = op.response.Outcome == pb.Outcome_OUTCOME_UNKNOWN
		switch mutation.Kind {
		case pb.Mutation_KIND_PUT:
			key.isPresent, key.value, key.expiry = true, string(mutation.Value), expiry
		case pb.Mutation_KIND_DELETE:
			*key = keyState{version: key.version}
		case pb.Mutation_KIND_SET_TTL:
			if key.expiry = expiry; !key.isPresent {
				failedKeys = append(failedKeys, mutation.Key)
			}
		default:
			sum, _ := strconv.ParseInt(key.value, 10, 64) // An absent key counts as 0.
			if sum += mutation.Delta; sum < mutation.GetMin() || sum > mutation.GetMax() {
				failedKeys = append(failedKeys, mutation.Key)
			}
			key.isPresent, key.value, key.expiry = true, strconv.FormatInt(sum, 10), cmp.Or(expiry, key.expiry)
			counters = append(counters, sum)
		}
	}
	return s, counters, failedKeys
}

func (k keyState) satisfies(condition *pb.Condition) bool {
	switch condition.Kind {
	case pb.Condition_KIND_ABSENT:
		return !k.isPresent
	case pb.Condition_KIND_PRESENT:
		return k.isPresent
	case pb.Condition_KIND_VERSION_EQUALS:
		// Clients name only versions that they have seen, so never a hidden one.
		return k.isPresent && !k.isVersionHidden && k.version == condition.Version
	default:
		return k.isPresent && k.value == string(condition.Value)
	}
}

// violation is a broken promise, with the operations that show it.
type violation struct{ summary, details string }

// findViolations checks the whole history. No client may still be running.
func (h *history) findViolations() (violations []violation) {
	partitions := slices.Sorted(maps.Keys(h.partitions))
	for _, page := range h.pages {
		if err := h.expandPage(page, partitions); err != nil {
			violations = append(violations, violation{err.Error(), page.response.String()})
		}
	}
	for _, partition := range partitions {
		operations := h.partitions[partition]
		var checked []porcupine.Operation
		for index, op := range operations {
			// The model never sees a rejected write, so any effect of one is a violation.
			if op.response.GetOutcome() != pb.Outcome_OUTCOME_REJECTED {
				checked = append(checked, porcupine.Operation{
					Input: &operations[index], Call: int64(op.start), Return: int64(op.end),
				})
			}
		}
		if result := porcupine.CheckOperationsTimeout(partitionModel, checked, checkTimeout); result != porcupine.Ok {
			summary := fmt.Sprintf("linearizability of partition %q, with %d operations: %s", partition, len(checked), result)
			violations = append(violations, violation{summary, describeFailure(checked, operations)})
		}
	}
	return violations
}

// describeFailure lists operations by start time, and marks those in the longest legal linearization.
func describeFailure(checked []porcupine.Operation, operations []operation) string {
	_, info := porcupine.CheckOperationsVerbose(partitionModel, checked, checkTimeout)
	positions := map[*operation]int{}
	for _, linearization := range info.PartialLinearizations()[0] {
		if len(linearization) > len(positions) {
			clear(positions)
			for position, index := range linearization {
				positions[checked[index].Input.(*operation)] = position + 1
			}
		}
	}
	var sorted []*operation
	for index := range operations {
		sorted = append(sorted, &operations[index])
	}
	slices.SortFunc(sorted, func(a, b *operation) int { return cmp.Compare(a.start, b.start) })
	var text strings.Builder
	fmt.Fprintf(&text, "Times count from %v. The first column is the position in the longest legal order, or 0.\n", epoch)
	for _, op := range sorted {
		fmt.Fprintf(&text, "%4d %v\n", positions[op], op)
	}
	return text.String()
}
