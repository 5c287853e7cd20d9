package simulation

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// partitionState is the sequential specification of one partition, without markers.
type partitionState struct {
	records     map[string]modelRecord
	lastVersion uint64
}

type modelRecord struct {
	value   string
	version uint64
	// earliestExpiry is the TTL after the call of its write, in true time; zero if none.
	earliestExpiry time.Duration
}

func (r modelRecord) matches(record *pb.Record) bool {
	return r.version == record.GetVersion() && r.value == string(record.GetValue()) &&
		(r.earliestExpiry == 0) == (record.GetExpiresAtMicros() == 0)
}

// step is the part of an operation that concerns one partition.
type step struct {
	*Operation
	end instant
	// version is zero unless a write applied.
	version uint64
	// records are what a read saw. A scan also saw that scanned held no others.
	records []*pb.Record
	scanned *keys.Range
}

var partitionModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{partitionState{records: map[string]modelRecord{}}} },
	Step: func(state, input, _ any) (next []any) {
		s := input.(step)
		for _, candidate := range state.(partitionState).listExpiries(s.end.elapsed) {
			if after, ok := candidate.applyStep(s); ok {
				next = append(next, after)
			}
		}
		return next
	},
	Equal: func(a, b any) bool {
		left, right := a.(partitionState), b.(partitionState)
		return left.lastVersion == right.lastVersion && maps.Equal(left.records, right.records)
	},
}).ToModel()

// listExpiries returns p without each subset of the records that may have expired by now.
func (p partitionState) listExpiries(now time.Duration) []partitionState {
	states := []partitionState{p}
	for key, record := range p.records {
		if record.earliestExpiry == 0 || now < record.earliestExpiry {
			continue
		}
		for _, state := range states {
			state.records = maps.Clone(state.records)
			delete(state.records, key)
			states = append(states, state)
		}
	}
	return states
}

func (p partitionState) applyStep(s step) (partitionState, bool) {
	if !s.Request.IsWrite() {
		return p, p.matchesRead(s)
	}
	next, counters, conflictKey := p.runTxn(s)
	if s.version == 0 {
		current := s.Response.Current
		return p, conflictKey != nil && bytes.Equal(conflictKey, current.GetKey()) &&
			p.records[string(conflictKey)].matches(current)
	}
	return next, conflictKey == nil && s.version > p.lastVersion &&
		(!s.IsApplied() || slices.Equal(counters, s.Response.Counters))
}

func (p partitionState) matchesRead(s step) bool {
	for _, record := range s.records {
		if !p.records[string(record.Key)].matches(record) {
			return false
		}
	}
	if s.scanned == nil {
		return true
	}
	expectedCount := 0
	for key := range p.records {
		if s.scanned.Contains([]byte(key)) {
			expectedCount++
		}
	}
	return expectedCount == len(s.records)
}

func (p partitionState) runTxn(s step) (next partitionState, counters []int64, conflictKey []byte) {
	for _, condition := range s.Request.Txn.Conditions {
		record, exists := p.records[string(condition.Key)]
		isSatisfied := map[pb.Condition_Kind]bool{
			pb.Condition_KIND_ABSENT:         !exists,
			pb.Condition_KIND_PRESENT:        exists,
			pb.Condition_KIND_VERSION_EQUALS: record.version == condition.Version,
			pb.Condition_KIND_VALUE_EQUALS:   exists && record.value == string(condition.Value),
		}
		if !isSatisfied[condition.Kind] {
			return p, nil, condition.Key
		}
	}
	next = partitionState{records: maps.Clone(p.records), lastVersion: s.version}
	for _, mutation := range s.Request.Txn.Mutations {
		key := string(mutation.Key)
		old, exists := next.records[key]
		record := modelRecord{value: string(mutation.Value), version: s.version}
		switch mutation.Kind {
		case pb.Mutation_KIND_SET_TTL:
			if record.value = old.value; !exists {
				return p, nil, mutation.Key
			}
		case pb.Mutation_KIND_INCREMENT:
			counter, err := strconv.ParseInt(cmp.Or(old.value, "0"), 10, 64)
			counter += mutation.Delta
			if err != nil || mutation.Min != nil && counter < *mutation.Min || mutation.Max != nil && counter > *mutation.Max {
				return p, nil, mutation.Key
			}
			counters = append(counters, counter)
			record.value, record.earliestExpiry = strconv.FormatInt(counter, 10), old.earliestExpiry
		}
		if mutation.TtlMs > 0 {
			record.earliestExpiry = s.call.elapsed + time.Duration(mutation.TtlMs)*time.Millisecond
		}
		if next.records[key] = record; mutation.Kind == pb.Mutation_KIND_DELETE || isMarker(mutation.Key) {
			delete(next.records, key)
		}
	}
	return next, counters, nil
}

// listSteps returns, for each partition that was written, the steps that took effect.
func (h *History) listSteps(final map[string]*pb.Record) map[string][]step {
	steps := map[string][]step{}
	for _, operation := range h.operations {
		if !operation.Request.IsWrite() {
			continue
		}
		s := step{Operation: operation, end: operation.result, version: final[string(operation.markerKey)].GetVersion()}
		if !isDecided(operation.Response) {
			if s.end = (instant{math.MaxInt64, math.MaxInt64}); s.version == 0 {
				continue
			}
		}
		partition := string(keys.Partition(operation.markerKey))
		steps[partition] = append(steps[partition], s)
	}
	for _, operation := range h.operations {
		if operation.Request.IsWrite() || !operation.IsApplied() {
			continue
		}
		for partition := range steps {
			if s := newReadStep(operation, []byte(partition)); len(s.records) > 0 || s.scanned != nil {
				steps[partition] = append(steps[partition], s)
			}
		}
	}
	return steps
}

func newReadStep(operation *Operation, partition []byte) step {
	s := step{Operation: operation, end: operation.result}
	for _, record := range operation.Response.Records {
		if bytes.HasPrefix(record.Key, partition) && !isMarker(record.Key) {
			s.records = append(s.records, record)
		}
	}
	if scan := operation.Request.Scan; scan != nil {
		scanned := keys.Range{Start: scan.Start, End: scan.End}
		if len(operation.Response.NextStart) > 0 {
			scanned.End = operation.Response.NextStart
		}
		if scanned.Overlaps(keys.Range{Start: partition, End: keys.PrefixEnd(partition)}) {
			s.scanned = new(scanned)
		}
	}
	return s
}

// checkLinearizability checks each partition's history against partitionModel.
// That covers conditions, counters, atomicity, version order and early expiry.
func (h *History) checkLinearizability(final map[string]*pb.Record) {
	const timeout = 5 * time.Minute
	stepsByPartition := h.listSteps(final)
	for _, partition := range slices.Sorted(maps.Keys(stepsByPartition)) {
		var operations []porcupine.Operation
		for _, s := range stepsByPartition[partition] {
			operations = append(operations, porcupine.Operation{Input: s, Call: s.call.sequence, Return: s.end.sequence})
		}
		if result := porcupine.CheckOperationsTimeout(partitionModel, operations, timeout); result != porcupine.Ok {
			h.cluster.Failf("history of partition %s is not linearizable (%s); the first steps that fit no order:\n%s",
				partition, result, describeUnorderedSteps(operations, timeout))
		}
	}
}

// describeUnorderedSteps lists the first steps to end outside the longest partial linearization.
func describeUnorderedSteps(operations []porcupine.Operation, timeout time.Duration) string {
	const lineCount = 4
	_, info := porcupine.CheckOperationsVerbose(partitionModel, operations, timeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var unordered []step
	for index, operation := range operations {
		if !slices.Contains(longest, index) {
			unordered = append(unordered, operation.Input.(step))
		}
	}
	slices.SortStableFunc(unordered, func(a, b step) int { return cmp.Compare(a.end.sequence, b.end.sequence) })
	var lines []string
	for _, index := range longest[max(len(longest)-lineCount, 0):] {
		lines = append(lines, "  ordered:   "+operations[index].Input.(step).String())
	}
	for _, unorderedStep := range unordered[:min(len(unordered), lineCount)] {
		lines = append(lines, "  unordered: "+unorderedStep.String())
	}
	return strings.Join(lines, "\n")
}
