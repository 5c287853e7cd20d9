package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// serialOperation is an operation that read or wrote something. version is zero unless it wrote.
type serialOperation struct {
	*TxnOperation
	version uint64
}

// serialNode is an operation, an expiry, a snapshot or an instant. It precedes its successors in any valid serial order.
type serialNode struct {
	description  any
	call, result instant
	successors   []*serialNode
	// isOnPath and isVisited belong to checkAcyclic.
	isOnPath, isVisited bool
}

func (n *serialNode) precede(successor *serialNode) {
	if n != successor {
		n.successors = append(n.successors, successor)
	}
}

// keyState is a key's record from one write or expiry until the next.
type keyState struct {
	writer *serialNode
	// version is that of the write, also after its deletion or expiry.
	version   uint64
	isPresent bool
	value     []byte
}

// serialGraph has the dependencies of a history: from a write to its readers and to the key's next write, from a read to
// the next write, and from a result to later calls. The history is strictly serializable only if there is no cycle.
// Reserved increments commute, so counters have no edges in a cluster that may have had those. checkCounters covers them.
type serialGraph struct {
	cluster *Cluster
	nodes   []*serialNode
	// states has each key's states in order, starting with its absence.
	states map[string][]keyState
	// instants is keyed by instant.sequence.
	instants map[int64]*serialNode
}

var never = instant{math.MaxInt64, math.MaxInt64}

func newSerialGraph(c *Cluster, operations []serialOperation) *serialGraph {
	g := &serialGraph{cluster: c, states: map[string][]keyState{}, instants: map[int64]*serialNode{}}
	slices.SortStableFunc(operations, func(a, b serialOperation) int { return cmp.Compare(a.version, b.version) })
	nodes := make([]*serialNode, len(operations))
	for index, o := range operations {
		nodes[index] = g.addInterval(o, o.call, o.getEnd())
		g.addWrites(nodes[index], o)
	}
	for index, o := range operations {
		g.addReads(nodes[index], o)
	}
	return g
}

func (o serialOperation) getEnd() instant {
	if isDecided(o.Response) {
		return o.result
	}
	return never
}

func (g *serialGraph) addNode(description any) *serialNode {
	g.nodes = append(g.nodes, &serialNode{description: description, result: never})
	return g.nodes[len(g.nodes)-1]
}

func (g *serialGraph) addInterval(description any, call, result instant) *serialNode {
	node := g.addNode(description)
	node.call, node.result = call, result
	g.instants[call.sequence], g.instants[result.sequence] = g.addNode(nil), g.addNode(nil)
	g.instants[call.sequence].precede(node)
	node.precede(g.instants[result.sequence])
	return node
}

func (g *serialGraph) getStates(key []byte) []keyState {
	if g.states[string(key)] == nil {
		g.states[string(key)] = []keyState{{writer: g.addNode(nil)}}
	}
	return g.states[string(key)]
}

func (g *serialGraph) appendState(key []byte, state keyState) {
	states := g.getStates(key)
	states[len(states)-1].writer.precede(state.writer)
	g.states[string(key)] = append(states, state)
}

func (g *serialGraph) isUnordered(key []byte) bool {
	return isCounter(key) && !cmp.Or(g.cluster.options.InitialVersion, ids.MaxClusterVersion).Allows(ids.FeatureExactCounters)
}

// addWrites also compares the operation's counters with the values that they have in the order of the versions.
func (g *serialGraph) addWrites(node *serialNode, o serialOperation) {
	var counters []int64
	isOrdered := true
	defer func() {
		if o.IsApplied() && (len(counters) != len(o.Response.Counters) || isOrdered && !slices.Equal(counters, o.Response.Counters)) {
			g.cluster.Failf("expected the counters %v in %v", counters, o)
		}
	}()
	for _, mutation := range o.Request.Txn.GetMutations() {
		if o.version == 0 || mutation.Kind == pb.Mutation_KIND_GET {
			continue
		}
		if g.isUnordered(mutation.Key) {
			counters, isOrdered = append(counters, 0), false
			continue
		}
		states := g.getStates(mutation.Key)
		if last := states[len(states)-1]; last.version == o.version && last.writer != node {
			g.cluster.Failf("%s got version %d twice: %v", mutation.Key, o.version, o)
		}
		state := keyState{writer: node, version: o.version, isPresent: mutation.Kind != pb.Mutation_KIND_DELETE, value: mutation.Value}
		if mutation.Kind == pb.Mutation_KIND_INCREMENT {
			counters = append(counters, parseCounter(&pb.Record{Value: states[len(states)-1].value})+mutation.Delta)
			state.value = strconv.AppendInt(nil, counters[len(counters)-1], 10)
		}
		if g.appendState(mutation.Key, state); mutation.TtlMs > 0 {
			expiry := g.addNode(fmt.Sprintf("the expiry of %s at version %d", mutation.Key, o.version))
			expiry.call.elapsed = o.call.elapsed + time.Duration(mutation.TtlMs)*time.Millisecond
			g.appendState(mutation.Key, keyState{writer: expiry, version: o.version})
		}
	}
}

// addRead orders node after the first state of key that matches, and before the end of the last. An absence has
// no version, so it may match several of the states that existed during node's call.
func (g *serialGraph) addRead(node *serialNode, key []byte, matches func(keyState) bool) {
	states := g.getStates(key)
	firstIndex, lastIndex := -1, -1
	ownIndex := slices.IndexFunc(states, func(state keyState) bool { return state.writer == node })
	for index, state := range states {
		if state.writer.result.sequence < node.call.sequence {
			firstIndex = -1
		}
		// A writer of key has read its own write, or else the previous one or its expiry.
		isAdjacent := ownIndex < 0 || index == ownIndex || state.version == states[ownIndex-1].version
		if isAdjacent && state.writer.call.elapsed <= node.result.elapsed && matches(state) {
			if lastIndex = index; firstIndex < 0 {
				firstIndex = index
			}
		}
	}
	switch {
	case firstIndex < 0:
		g.cluster.Failf("no current state of %s matches what was read by %v", key, node.description)
	case ownIndex < 0:
		if states[firstIndex].writer.precede(node); lastIndex+1 < len(states) {
			node.precede(states[lastIndex+1].writer)
		}
	}
}

func matchRecord(record *pb.Record) func(keyState) bool {
	return func(state keyState) bool {
		if !state.isPresent {
			return record.GetVersion() == 0
		}
		return state.version == record.GetVersion() && bytes.Equal(state.value, record.GetValue())
	}
}

func meetsCondition(state keyState, condition *pb.Condition) bool {
	switch condition.Kind {
	case pb.Condition_KIND_ABSENT:
		return !state.isPresent
	case pb.Condition_KIND_VERSION_EQUALS:
		return state.isPresent && state.version == condition.Version
	case pb.Condition_KIND_VALUE_EQUALS:
		return state.isPresent && bytes.Equal(state.value, condition.Value)
	}
	return state.isPresent
}

func (g *serialGraph) addReads(node *serialNode, o serialOperation) {
	records := slices.Clip(o.Response.GetRecords())
	if current := o.Response.GetCurrent(); current != nil {
		records = append(records, current)
		g.checkConflict(o, current)
	} else {
		for _, condition := range o.Request.Txn.GetConditions() {
			g.addRead(node, condition.Key, func(state keyState) bool { return state.writer != node && meetsCondition(state, condition) })
		}
	}
	if scan := o.Request.Scan; scan != nil {
		records = g.appendAbsences(records, keys.Range{Start: scan.Start, End: scan.End}.Intersect(keys.Range{End: o.Response.NextStart}))
	}
	for _, record := range records {
		if !g.isUnordered(record.Key) {
			g.addRead(node, record.Key, matchRecord(record))
		}
	}
}

// appendAbsences appends an absent record for each known key of scanned that records lack.
func (g *serialGraph) appendAbsences(records []*pb.Record, scanned keys.Range) []*pb.Record {
	var absentKeys []string
	for key := range g.states {
		if scanned.Contains([]byte(key)) && !slices.ContainsFunc(records, func(record *pb.Record) bool { return string(record.Key) == key }) {
			absentKeys = append(absentKeys, key)
		}
	}
	slices.Sort(absentKeys)
	for _, key := range absentKeys {
		records = append(records, &pb.Record{Key: []byte(key)})
	}
	return records
}

// checkConflict requires current to fail one of the operation's conditions or bounds.
func (g *serialGraph) checkConflict(o serialOperation, current *pb.Record) {
	state := keyState{version: current.Version, isPresent: current.Version != 0, value: current.Value}
	failsCondition := func(c *pb.Condition) bool { return bytes.Equal(c.Key, current.Key) && !meetsCondition(state, c) }
	failsBound := func(m *pb.Mutation) bool {
		sum := parseCounter(current) + m.Delta
		return bytes.Equal(m.Key, current.Key) && (m.Min != nil && sum < *m.Min || m.Max != nil && sum > *m.Max)
	}
	if txn := o.Request.Txn; !slices.ContainsFunc(txn.Conditions, failsCondition) && !slices.ContainsFunc(txn.Mutations, failsBound) {
		g.cluster.Failf("the record of a conflict fails no operation: %v", o)
	}
}

// addSnapshot adds a read of all keys.
func (g *serialGraph) addSnapshot(description string, records map[string]*pb.Record, call, result instant) {
	node := g.addInterval(description, call, result)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if isTxnKey([]byte(key)) && !g.isUnordered([]byte(key)) {
			g.getStates([]byte(key)) // A record that nobody wrote then matches no state.
		}
	}
	for _, key := range slices.Sorted(maps.Keys(g.states)) {
		g.addRead(node, []byte(key), matchRecord(records[key]))
	}
}

func (g *serialGraph) checkAcyclic() {
	sequences := slices.Sorted(maps.Keys(g.instants))
	for index := 1; index < len(sequences); index++ {
		g.instants[sequences[index-1]].precede(g.instants[sequences[index]])
	}
	for _, node := range g.nodes {
		if cycle := findCycle(node, nil); cycle != nil {
			var lines []string
			for _, member := range cycle {
				if member.description != nil {
					lines = append(lines, fmt.Sprint("  ", member.description))
				}
			}
			g.cluster.Failf("transactions are not serializable; each of these precedes the next, and the last the first:\n%s", strings.Join(lines, "\n"))
			return
		}
	}
}

func findCycle(node *serialNode, path []*serialNode) []*serialNode {
	if node.isOnPath {
		return path[slices.Index(path, node):]
	}
	if node.isVisited {
		return nil
	}
	node.isOnPath, node.isVisited, path = true, true, append(path, node)
	for _, successor := range node.successors {
		if cycle := findCycle(successor, path); cycle != nil {
			return cycle
		}
	}
	node.isOnPath = false
	return nil
}
