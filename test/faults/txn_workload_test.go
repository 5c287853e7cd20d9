package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	txnPrefix, txnEnd = "txn/", "txn0"
	txnPartitionCount = 24
	// The first hotPartitionCount partitions have two counters each. All counters add up to zero.
	hotPartitionCount = 3
	counterBound      = 20
)

// txnCall is a write with all its retries, or a read of one snapshot.
type txnCall struct {
	interval
	// request is nil for a read that is no transaction.
	request  *pb.TxnRequest
	response *pb.WriteResponse
}

// txnWorkload sends transactions across partitions beside plain requests for the same keys, and records them.
// All puts of a transaction have one value, which no other transaction writes.
type txnWorkload struct {
	t       *testing.T
	clients []kvClient
	history *history

	valueCount atomic.Int64
	// lastVersions maps a key to a recent version, so that most conditions hold.
	lastVersions sync.Map
	isStopping   atomic.Bool
	workers      sync.WaitGroup

	mu    sync.Mutex
	calls []txnCall
}

func formatTxnKey(partition int, name string) []byte {
	return fmt.Appendf(nil, "%s%02d#%s", txnPrefix, partition, name)
}

func listCounterKeys() (keys [][]byte) {
	for partition := range hotPartitionCount {
		keys = append(keys, formatTxnKey(partition, "counter0"), formatTxnKey(partition, "counter1"))
	}
	return keys
}

func chooseRegisterKey(partition int) []byte {
	return formatTxnKey(partition, chooseOne("a", "b", "hold"))
}

func newIncrement(key []byte, delta int64) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: key, Delta: delta, Min: new(int64(-counterBound)), Max: new(int64(counterBound))}
}

func newGet(key []byte) *pb.Mutation { return &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: key} }

func (w *txnWorkload) startWorkers() {
	for range workerCount {
		w.workers.Go(func() {
			for ; !w.isStopping.Load(); time.Sleep(requestInterval) {
				w.sendRequest()
			}
		})
	}
	w.t.Cleanup(w.stopWorkers)
}

func (w *txnWorkload) stopWorkers() {
	w.isStopping.Store(true)
	w.workers.Wait()
}

func (w *txnWorkload) sendRequest() {
	txn, value := &pb.TxnRequest{}, fmt.Appendf(nil, "v%d", w.valueCount.Add(1))
	counterKeys, delta := listCounterKeys(), 1+rand.Int64N(5)
	switch choice := rand.IntN(100); {
	case choice < 35:
		for _, partition := range rand.Perm(txnPartitionCount)[:1+rand.IntN(4)] {
			w.addRegisterOperations(txn, chooseRegisterKey(partition), value)
		}
	case choice < 55: // Its put tells whether it has applied. One in five stays within a partition.
		order := rand.Perm(len(counterKeys))
		txn.Mutations = []*pb.Mutation{
			{Kind: pb.Mutation_KIND_PUT, Key: formatTxnKey(order[0]/2, "a"), Value: value},
			newIncrement(counterKeys[order[0]], -delta), newIncrement(counterKeys[order[1]], delta),
		}
		if rand.IntN(8) == 0 {
			txn.Mutations = append(txn.Mutations, newGet(counterKeys[order[1]]))
		}
	case choice < 58:
		txn.Mutations = append(txn.Mutations, newIncrement(chooseOne(counterKeys...), 0))
	case choice < 62:
		for _, index := range rand.Perm(len(counterKeys)) {
			txn.Mutations = append(txn.Mutations, newGet(counterKeys[index]))
		}
	case choice < 70:
		for _, partition := range rand.Perm(txnPartitionCount)[:6] {
			txn.Mutations = append(txn.Mutations, newGet(chooseRegisterKey(partition)))
		}
	default:
		w.readRecords()
		return
	}
	if rand.IntN(3) == 0 {
		txn.IdempotencyKey = value
	}
	w.sendTxn(txn)
}

func (w *txnWorkload) addRegisterOperations(txn *pb.TxnRequest, key, value []byte) {
	if version, isKnown := w.lastVersions.Load(string(key)); isKnown && rand.IntN(4) == 0 {
		txn.Conditions = append(txn.Conditions, &pb.Condition{Kind: pb.Condition_KIND_VERSION_EQUALS, Key: key, Version: version.(uint64)})
		// sendUnaryWrite would apply the condition to the key of a single mutation.
		if len(txn.Mutations) > 1 && rand.IntN(2) == 0 {
			return
		}
	}
	put := &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: key, Value: value}
	if bytes.HasSuffix(key, []byte("hold")) {
		put.TtlMs = 1
	}
	txn.Mutations = append(txn.Mutations, chooseOne([]*pb.Mutation{put}, []*pb.Mutation{newGet(key)}, []*pb.Mutation{newGet(key), put})...)
}

func isDecided(response *pb.WriteResponse) bool {
	return response.Outcome == pb.Outcome_OUTCOME_APPLIED || response.Outcome == pb.Outcome_OUTCOME_CONFLICT
}

// sendTxn sends a transaction with an idempotency key from two clients at once, and then from a third.
func (w *txnWorkload) sendTxn(txn *pb.TxnRequest) {
	call := txnCall{interval: interval{start: getTime()}, request: txn}
	responses := make([]*pb.WriteResponse, 2)
	var duplicate sync.WaitGroup
	if len(txn.IdempotencyKey) > 0 {
		duplicate.Go(func() { responses[0] = w.sendAttempt(txn) })
	}
	call.response = w.sendAttempt(txn)
	call.end = getTime()
	if duplicate.Wait(); len(txn.IdempotencyKey) > 0 {
		responses[1] = w.sendAttempt(txn)
		for _, response := range responses {
			if isDecided(call.response) && isDecided(response) {
				response.Replayed = call.response.Replayed
				assert.True(w.t, response.EqualVT(call.response), "results of {%v} differ: {%v} and {%v}", txn, call.response, response)
				w.history.count("txn " + eventReplay)
			} else if !isDecided(call.response) && response.Outcome != pb.Outcome_OUTCOME_REJECTED {
				call.response, call.end = response, getTime()
			}
		}
	}
	w.addCall(call)
}

func (w *txnWorkload) sendAttempt(txn *pb.TxnRequest) *pb.WriteResponse {
	ctx, cancel := context.WithTimeout(context.Background(), chooseMilliseconds(5, 50, 200, 500, 500, 3000))
	defer cancel()
	kv := chooseOne(w.clients...)
	response := kv.write(ctx, txn)
	w.history.count(fmt.Sprintf("txn %s %v", kv.getName(), response.Outcome))
	assert.NotEqual(w.t, pb.Failure_REASON_INVALID, response.Failure.GetReason(), "{%v} returned {%v}", txn, response)
	return response
}

// readRecords records each key as a read of its own.
func (w *txnWorkload) readRecords() {
	ctx, cancel := newRequestContext()
	defer cancel()
	kv, start, partition := chooseOne(w.clients...), getTime(), rand.IntN(txnPartitionCount)
	var records []*pb.Record
	if rand.IntN(4) == 0 {
		page, _ := kv.scanPage(ctx, &pb.ScanRequest{Start: formatTxnKey(partition, ""), End: formatTxnKey(partition+3, "")})
		records = page.GetRecords()
	} else {
		keys := [][]byte{chooseRegisterKey(partition), chooseOne(listCounterKeys()...)}
		if read, err := kv.getRecords(ctx, keys[:1+rand.IntN(2)]); err == nil {
			records = read
		}
	}
	for _, record := range records {
		w.history.count("txn " + eventRead)
		w.addRead(interval{start, getTime()}, record)
	}
}

func (w *txnWorkload) addRead(during interval, records ...*pb.Record) {
	w.addCall(txnCall{interval: during, response: &pb.WriteResponse{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: records}})
}

func (w *txnWorkload) addCall(call txnCall) {
	for _, record := range call.listReads() {
		w.lastVersions.Store(string(record.Key), record.Version)
	}
	for _, put := range call.listMutations(pb.Mutation_KIND_PUT) {
		if call.response.Version != 0 {
			w.lastVersions.Store(string(put.Key), call.response.Version)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls = append(w.calls, call)
}

func (c txnCall) listMutations(kind pb.Mutation_Kind) []*pb.Mutation {
	return slices.DeleteFunc(slices.Clone(c.request.GetMutations()), func(m *pb.Mutation) bool { return m.Kind != kind })
}

// listReads returns the records in the response.
func (c txnCall) listReads() []*pb.Record {
	if c.response.Outcome == pb.Outcome_OUTCOME_CONFLICT {
		return []*pb.Record{c.response.Current}
	}
	return c.response.Records
}

func (c txnCall) String() string {
	return fmt.Sprintf("[%v, %v] {%v} returned {%v}", c.start, c.end, c.request, c.response)
}
