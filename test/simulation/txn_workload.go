package simulation

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	txnLoopCount = 12
	// Counters stay between 0 and maxTxnCounter.
	maxTxnCounter = 8
	// A TTL is about as long as the time between two operations on its key.
	maxTxnTTL = 500 * time.Millisecond
)

// txnPartitionIndexes are few, so that transactions contend, and spread out, so that splits separate them.
var txnPartitionIndexes = []int{1, 5, 7, 8, 12}

// txnWorkload contends for four keys in each partition: the values a and b, a bounded counter, and a hold with a TTL.
type txnWorkload struct{ workload }

// StartTxnWorkload starts clients that run transactions across partitions, beside plain reads and writes of their keys, until Check.
func (c *Cluster) StartTxnWorkload() {
	w := &txnWorkload{workload{Cluster: c, lastSeen: map[string]*pb.Record{}}}
	for range txnLoopCount {
		w.scheduleTxn(c.NewClient())
	}
}

func (w *txnWorkload) scheduleTxn(client *Client) {
	w.After(w.drawThinkTime(), func() {
		if w.isQuiescing {
			return
		}
		operation := w.TxnHistory.Begin(w.drawTxnRequest())
		w.sendRequest(client, operation.Request, fmt.Append(nil, "txn", len(w.TxnHistory.operations)), operation.Finish, func(response *pb.Response) {
			w.checkBounds(operation, response)
			w.scheduleTxn(client)
		})
	})
}

func (w *txnWorkload) checkBounds(operation *TxnOperation, response *pb.Response) {
	counters := slices.Clone(response.Counters)
	for _, record := range append(slices.Clip(response.Records), response.Current) {
		if isCounter(record.GetKey()) {
			counters = append(counters, parseCounter(record))
		}
	}
	if slices.ContainsFunc(counters, func(counter int64) bool { return counter < 0 || counter > maxTxnCounter }) {
		w.Failf("a counter has left its bounds: %v", operation)
	}
}

func (w *txnWorkload) drawTxnRequest() *pb.Request {
	first := drawElement(w.Cluster, txnPartitionIndexes)
	switch w.Rand().IntN(10) {
	case 0:
		return NewGet(FormatTxnKey(first, "a"), FormatTxnKey(first, "b"), FormatTxnKey(first, "counter"), FormatTxnKey(first, "hold"))
	case 1:
		return &pb.Request{Scan: &pb.ScanRequest{Start: []byte(FormatTxnKey(first, "")), End: []byte(FormatTxnKey(first, markerInfix))}}
	}
	txn, isReadOnly := &pb.TxnRequest{}, w.drawChance(0.2)
	// Each key gets the operations of at most one draw.
	for _, index := range w.Rand().Perm(4 * len(txnPartitionIndexes))[:1+w.Rand().IntN(4)] {
		name := []string{"a", "b", "counter", "hold"}[index%4]
		if key := []byte(FormatTxnKey(txnPartitionIndexes[index/4], name)); isReadOnly {
			txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: key})
		} else {
			w.addOperations(txn, key, name)
		}
	}
	return &pb.Request{Txn: txn}
}

func (w *txnWorkload) addOperations(txn *pb.TxnRequest, key []byte, name string) {
	get := &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: key}
	write := &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: key, Value: fmt.Append(nil, "v", len(w.TxnHistory.operations))}
	switch {
	case name == "counter":
		write = &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: key, Delta: w.Rand().Int64N(7) - 3, Min: new(int64(0)), Max: new(int64(maxTxnCounter))}
	case name == "hold":
		write.TtlMs = uint64(w.DrawDuration(time.Millisecond, maxTxnTTL).Milliseconds())
	case name == "b" && w.drawChance(0.2):
		write = &pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: key}
	}
	choices := [][]*pb.Mutation{{write}, {write}, {write}, {get}, {get, write}, {write, get}}
	if name != "counter" && w.drawChance(0.3) {
		condition := &pb.Condition{Kind: pb.Condition_KIND_ABSENT, Key: key}
		if seen := w.lastSeen[string(key)]; seen.GetVersion() != 0 {
			condition = &pb.Condition{Kind: pb.Condition_KIND_VERSION_EQUALS, Key: key, Version: seen.Version}
		}
		if txn.Conditions = append(txn.Conditions, condition); len(txn.Mutations) > 0 && w.drawChance(0.5) {
			return
		}
	}
	txn.Mutations = append(txn.Mutations, drawElement(w.Cluster, choices)...)
}
