package faults

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

const maxReportedViolationCount = 10

// changeLog has the events of each key, in the order of a watch.
type changeLog map[string][]client.Event

// findPut returns the index of the event that wrote version, or -1. An expiry follows the put with its version.
func (l changeLog) findPut(key []byte, version uint64) int {
	index, isFound := slices.BinarySearchFunc(l[string(key)], version, func(e client.Event, v uint64) int { return cmp.Compare(e.Version, v) })
	if !isFound {
		return -1
	}
	return index
}

type keyVersion struct {
	key     string
	version uint64
}

// txnChecker checks calls and changes against each other, so an error in either is a violation.
type txnChecker struct {
	calls   []txnCall
	changes changeLog
	// writers has the index of the call that wrote each version, except those of overlapping increments.
	writers map[keyVersion]int
	// successors is the dependency graph. Node i is calls[i], and node len(calls)+i is the time of its start.
	successors [][]int
	violations []error
}

// checkTxnHistory returns nil if calls were atomic, strictly serializable and applied as their outcomes say.
func checkTxnHistory(calls []txnCall, changes changeLog) error {
	slices.SortFunc(calls, func(a, b txnCall) int { return cmp.Compare(a.start, b.start) })
	c := &txnChecker{calls: calls, changes: changes, writers: map[keyVersion]int{}, successors: make([][]int, 2*len(calls)+1)}
	c.checkWrites(c.checkEventOrder())
	for index, call := range calls {
		if isDecided(call.response) {
			c.checkReads(index)
		}
	}
	c.addOrderEdges()
	c.checkCycles()
	return errors.Join(c.violations[:min(len(c.violations), maxReportedViolationCount)]...)
}

func (c *txnChecker) checkCondition(condition bool, format string, arguments ...any) bool {
	if !condition {
		c.violations = append(c.violations, fmt.Errorf(format, arguments...))
	}
	return condition
}

func isCounterKey(key []byte) bool { return bytes.Contains(key, []byte("#counter")) }

// parseCounter takes an absent record as zero.
func parseCounter(value []byte) int64 {
	counter, _ := strconv.ParseInt(string(value), 10, 64)
	return counter
}

// checkEventOrder returns the puts of each value.
func (c *txnChecker) checkEventOrder() map[string][]keyVersion {
	puts := map[string][]keyVersion{}
	for key, events := range c.changes {
		var previous client.Event
		for _, event := range events {
			if event.Kind == client.EventExpire {
				c.checkCondition(previous.Kind == client.EventPut && previous.Version == event.Version, "expiry %v follows %v", event, previous)
			} else {
				c.checkCondition(event.Version > previous.Version, "event %v follows %v", event, previous)
				puts[string(event.Value)] = append(puts[string(event.Value)], keyVersion{key, event.Version})
			}
			counter := parseCounter(event.Value)
			c.checkCondition(max(counter, -counter) <= counterBound, "%q is %d, beyond its bound", key, counter)
			previous = event
		}
	}
	return puts
}

func (c *txnChecker) checkWrites(putsByValue map[string][]keyVersion) {
	sums := map[string]int64{}
	for index, call := range c.calls {
		isApplied := call.response.Outcome == pb.Outcome_OUTCOME_APPLIED
		if isApplied {
			c.checkExactCounters(index)
		}
		if puts := call.listMutations(pb.Mutation_KIND_PUT); len(puts) > 0 {
			written, expectedCount := putsByValue[string(puts[0].Value)], 0
			if isApplied = isApplied || call.response.Outcome == pb.Outcome_OUTCOME_UNKNOWN && len(written) > 0; isApplied {
				expectedCount = len(puts)
			}
			c.checkCondition(len(written) == expectedCount, "%v wrote %v; expected %d puts", call, written, expectedCount)
			for _, put := range written {
				c.checkCondition(put.version == cmp.Or(call.response.Version, written[0].version), "%v wrote versions %v", call, written)
				c.writers[put] = index
			}
		}
		for _, increment := range call.listMutations(pb.Mutation_KIND_INCREMENT) {
			if isApplied {
				sums[string(increment.Key)] += increment.Delta
			}
		}
	}
	for key, sum := range sums {
		var last client.Event
		if events := c.changes[key]; len(events) > 0 {
			last = events[len(events)-1]
		}
		c.checkCondition(parseCounter(last.Value) == sum, "%q ends at %q; its applied increments add up to %d", key, last.Value, sum)
	}
}

// checkExactCounters requires a value for each increment, which its record had at the call's version.
func (c *txnChecker) checkExactCounters(index int) {
	call := c.calls[index]
	increments := call.listMutations(pb.Mutation_KIND_INCREMENT)
	c.checkCondition(len(call.response.Counters) == len(increments), "%v has %d increments", call, len(increments))
	for position, counter := range call.response.Counters[:min(len(call.response.Counters), len(increments))] {
		key := increments[position].Key
		c.checkValue(call, &pb.Record{Key: key, Version: call.response.Version, Value: strconv.AppendInt(nil, counter, 10)})
		c.writers[keyVersion{string(key), call.response.Version}] = index
	}
}

func (c *txnChecker) checkValue(call txnCall, record *pb.Record) {
	index := c.changes.findPut(record.Key, record.Version)
	c.checkCondition(record.Version == 0 || index >= 0 && bytes.Equal(c.changes[string(record.Key)][index].Value, record.Value),
		"no event has the record {%v} of %v", record, call)
}

func (c *txnChecker) checkReads(index int) {
	call := c.calls[index]
	var sum, counterCount int64
	for _, record := range call.listReads() {
		c.checkValue(call, record)
		c.addReadEdges(index, record.Key, record.Version)
		if isCounterKey(record.Key) {
			sum, counterCount = sum+parseCounter(record.Value), counterCount+1
		}
	}
	c.checkCondition(sum == 0 || counterCount < 2*hotPartitionCount, "the counters add up to %d in %v", sum, call)
	if call.response.Outcome == pb.Outcome_OUTCOME_APPLIED {
		for _, condition := range call.request.GetConditions() {
			c.addReadEdges(index, condition.Key, condition.Version)
		}
	}
}

// addReadEdges orders the call after the writer of version, and before the next one.
func (c *txnChecker) addReadEdges(index int, key []byte, version uint64) {
	call, events := c.calls[index], c.changes[string(key)]
	if version == 0 && len(events) > 0 && !events[0].ExpiresAt.IsZero() {
		// The key is absent many times. Only the call's own write tells which time it saw.
		if own := c.changes.findPut(key, call.response.Version); own > 0 && c.writers[keyVersion{string(key), call.response.Version}] == index {
			c.checkCondition(events[own-1].Kind == client.EventExpire, "%v saw no record, but replaced %v", call, events[own-1])
		}
		return
	}
	if writer, isKnown := c.writers[keyVersion{string(key), version}]; isKnown {
		c.addEdge(writer, index)
	}
	later := events[c.changes.findPut(key, version)+1:]
	if writer, isKnown := c.findFirstWriter(later); isKnown {
		c.checkCondition(writer != index || later[0].Kind != client.EventExpire, "%v saw a record after its expiry %v", call, later[0])
		c.addEdge(index, writer)
	}
}

func (c *txnChecker) findFirstWriter(events []client.Event) (index int, isKnown bool) {
	for _, event := range events {
		if index, isKnown = c.writers[keyVersion{event.Key, event.Version}]; isKnown && event.Kind == client.EventPut {
			return index, true
		}
	}
	return 0, false
}

func (c *txnChecker) addEdge(from, to int) {
	if from != to {
		c.successors[from] = append(c.successors[from], to)
	}
}

// addOrderEdges adds the order of each key's writes, and that of real time.
func (c *txnChecker) addOrderEdges() {
	for put, writer := range c.writers {
		if next, isKnown := c.findFirstWriter(c.changes[put.key][c.changes.findPut([]byte(put.key), put.version)+1:]); isKnown {
			c.addEdge(writer, next)
		}
	}
	callCount := len(c.calls)
	for index, call := range c.calls {
		c.addEdge(callCount+index, index)
		c.addEdge(callCount+index, callCount+index+1)
		if isDecided(call.response) {
			c.addEdge(index, callCount+sort.Search(callCount, func(other int) bool { return c.calls[other].start > call.end }))
		}
	}
}

// checkCycles reports the calls of the first cycle that a depth-first search finds.
func (c *txnChecker) checkCycles() {
	isOnPath, isFinished := make([]bool, len(c.successors)), make([]bool, len(c.successors))
	var path []int
	var findCycle func(node int) bool
	findCycle = func(node int) bool {
		if isOnPath[node] {
			path = path[slices.Index(path, node):]
			return true
		}
		if isFinished[node] {
			return false
		}
		if isOnPath[node], path = true, append(path, node); slices.ContainsFunc(c.successors[node], findCycle) {
			return true
		}
		isOnPath[node], isFinished[node], path = false, true, path[:len(path)-1]
		return false
	}
	hasCycle := findCycle(len(c.calls))
	var description []byte
	for _, node := range path {
		if node < len(c.calls) {
			description = fmt.Appendln(description, c.calls[node])
		}
	}
	c.checkCondition(!hasCycle, "dependency cycle:\n%s", description)
}
