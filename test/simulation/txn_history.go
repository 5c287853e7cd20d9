package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// txnPartitionSuffix ends the partitions of Cluster.TxnHistory, which lie between those of Cluster.History.
const txnPartitionSuffix = "t#"

// FormatTxnKey returns a key that sorts after the workload's partition with the given index, and before the next.
func FormatTxnKey(partitionIndex int, name string) string {
	return fmt.Sprintf("p%02d%s%s", partitionIndex, txnPartitionSuffix, name)
}

func isTxnKey(key []byte) bool {
	return bytes.HasSuffix(keys.Partition(key), []byte(txnPartitionSuffix))
}

// TxnHistory records the operations on the keys of FormatTxnKey, which transactions may span.
// Cluster.Check verifies that they are atomic, exactly-once and strictly serializable.
type TxnHistory struct {
	cluster    *Cluster
	operations []*TxnOperation
}

// TxnOperation is an Operation with a marker in each partition that it writes.
type TxnOperation struct {
	Operation
	markerKeys []string
}

// Begin records the call of a transaction, or of a get or scan within one partition.
// Keys named "counter" may get only increments without a TTL, and other keys only values that no other write has.
func (h *TxnHistory) Begin(request *pb.Request) *TxnOperation {
	operation := &TxnOperation{Operation: Operation{Request: request, history: h.cluster.History, call: h.cluster.History.takeInstant()}}
	for _, mutation := range request.Txn.GetMutations() {
		markerKey := fmt.Sprintf("%s%s%d", keys.Partition(mutation.Key), markerInfix, len(h.operations))
		if mutation.Kind != pb.Mutation_KIND_GET && !slices.Contains(operation.markerKeys, markerKey) {
			operation.markerKeys = append(operation.markerKeys, markerKey)
			request.Txn.Mutations = append(request.Txn.Mutations, NewIncrement(markerKey).Txn.Mutations[0])
		}
	}
	h.operations = append(h.operations, operation)
	return operation
}

// SubmitTxn records request in the TxnHistory and retries it in the background.
func (client *Client) SubmitTxn(request *pb.Request) *TxnOperation {
	operation := client.cluster.TxnHistory.Begin(request)
	client.retry(request, requestTimeout, operation.Finish)
	return operation
}

// Finish is Operation.Finish, and also compares the records of gets.
func (o *TxnOperation) Finish(response *pb.Response) {
	if o.IsApplied() && isDecided(response) && !slices.EqualFunc(o.Response.Records, response.Records, (*pb.Record).EqualVT) {
		o.history.cluster.Failf("a retry of %v returned %v", o, response)
	}
	if response.TxnState != 0 || response.ConflictIndex != 0 || response.Participant != nil || response.Failure.IsLocked() {
		o.history.cluster.Failf("a client got the fields of a step of two-phase commit: %v", response)
	}
	o.Operation.Finish(response)
}

// findVersion returns the version with which records hold the operation's writes, or zero if they hold none.
func (o *TxnOperation) findVersion(records map[string]*pb.Record, source string) (version uint64) {
	for index, key := range o.markerKeys {
		marker := records[key]
		if marker != nil && string(marker.Value) != "1" {
			o.history.cluster.Failf("%s holds a transaction %s times: %v", source, marker.Value, o)
		}
		markerVersion := marker.GetVersion()
		if index > 0 && markerVersion != version {
			o.history.cluster.Failf("%s holds part of a transaction: %s has version %d, and %s has %d: %v",
				source, o.markerKeys[index-1], version, key, marker.GetVersion(), o)
		}
		version = markerVersion
	}
	return version
}

// waitUntilResolved requires that every lock and decision is reclaimed, although no request meets it.
func (h *TxnHistory) waitUntilResolved() {
	if len(h.operations) > 0 {
		h.cluster.WaitUntil("no lock or decision remains", func() bool {
			return !slices.ContainsFunc(h.cluster.Machines, func(m *Machine) bool { return !m.IsRunning() || m.Node().GetTxnStats().ByteCount > 0 })
		})
	}
}

func (h *TxnHistory) checkOperations(final map[string]*pb.Record) {
	c := h.cluster
	var effective []serialOperation
	for _, o := range h.operations {
		version := o.findVersion(final, "the final state")
		switch {
		case o.IsApplied() && len(o.markerKeys) > 0 && version != o.Response.Version:
			c.Failf("transaction is stored with version %d: %v", version, o)
		case version != 0 && !o.IsApplied() && (isDecided(o.Response) || o.Response != nil && !o.mayApply):
			c.Failf("refused transaction applied with version %d: %v", version, o)
		case version != 0 || isDecided(o.Response):
			effective = append(effective, serialOperation{o, version})
		}
	}
	h.checkCounters(final, "the final state")
	graph := newSerialGraph(c, effective)
	graph.addSnapshot("the final state", final, c.History.takeInstant(), c.History.takeInstant())
	for _, backup := range c.backups {
		h.checkCounters(backup.Records, "a backup")
		graph.addSnapshot("a backup", backup.Records, backup.call, backup.result)
		for _, o := range h.operations {
			if key := o.Request.Txn.GetIdempotencyKey(); len(key) > 0 && o.findVersion(backup.Records, "a backup") != 0 && !backup.idempotencyKeys[string(key)] {
				c.Failf("a backup holds a transaction without its idempotency key: %v", o)
			}
		}
	}
	graph.checkAcyclic()
}

// checkCounters requires each counter to be the sum of the increments whose markers records hold.
func (h *TxnHistory) checkCounters(records map[string]*pb.Record, source string) {
	sums := map[string]int64{}
	for _, o := range h.operations {
		isIncluded := o.findVersion(records, source) != 0
		for _, mutation := range o.Request.Txn.GetMutations() {
			if isCounter(mutation.Key) && isIncluded {
				sums[string(mutation.Key)] += mutation.Delta
			} else if isCounter(mutation.Key) {
				sums[string(mutation.Key)] += 0
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(sums)) {
		if value := parseCounter(records[key]); value != sums[key] {
			h.cluster.Failf("%s has %s = %d, but its transactions add up to %d", source, key, value, sums[key])
		}
	}
}

func isCounter(key []byte) bool { return bytes.HasSuffix(key, []byte("#counter")) }

func parseCounter(record *pb.Record) int64 {
	value, _ := strconv.ParseInt(string(record.GetValue()), 10, 64) // zero if absent
	return value
}
