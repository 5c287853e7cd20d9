package faults

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/test/harness"
)

const (
	workerCount     = 16
	goClientCount   = 3
	requestInterval = 3 * time.Millisecond
	failureBackoff  = 30 * time.Millisecond
	// maxReplayAge keeps a replay, with its retries, inside the 10 minutes of an idempotency key.
	maxReplayAge = 7 * time.Minute
)

// Events that the history counts, besides the outcomes of each client's writes.
const (
	eventApplied   = "applied write"
	eventRead      = "key read"
	eventScanPage  = "scan page"
	eventReplay    = "replay of an idempotency key"
	eventNewClient = "replay by a new client"
)

// workload runs the mixed requests, and records them.
type workload struct {
	t         *testing.T
	endpoints []string
	clients   []kvClient
	generator generator
	history   *history

	isStopping atomic.Bool
	workers    sync.WaitGroup

	mu               sync.Mutex
	idempotentWrites []operation // with a definite outcome, in order of their end
}

func startWorkload(t *testing.T, endpoints []string, history *history) *workload {
	w := &workload{t: t, endpoints: endpoints, history: history, generator: generator{slots: map[int]*partition{}}}
	var unary unaryClient
	for _, endpoint := range endpoints {
		channel, err := rpc.Dial(endpoint, nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = channel.Close() })
		unary = append(unary, pb.NewKVClient(channel))
	}
	w.clients = append(w.clients, unary, unary)
	if *usesTypeScript {
		kv := startTypeScriptClient(t, endpoints)
		w.clients = append(w.clients, kv, kv, kv)
	}
	for range goClientCount {
		w.clients = append(w.clients, goClient{connect(t, endpoints)})
	}
	for index := range workerCount {
		w.workers.Go(func() { w.runWorker(w.clients[index%len(w.clients)]) })
	}
	t.Cleanup(w.stop)
	return w
}

func connect(t *testing.T, endpoints []string) *client.Client {
	kv, err := client.New(harness.NewContext(t), client.Config{Endpoints: endpoints})
	require.NoError(t, err)
	t.Cleanup(kv.Close)
	return kv
}

func (w *workload) stop() {
	w.isStopping.Store(true)
	w.workers.Wait()
}

// newRequestContext has a timeout that ends some requests during a fault, and lets others outlast it.
func newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), chooseMilliseconds(50, 200, 200, 500, 500, 3000))
}

func (w *workload) runWorker(kv kvClient) {
	for ; !w.isStopping.Load(); time.Sleep(requestInterval) {
		ctx, cancel := newRequestContext()
		var isAnswered bool
		switch choice := rand.IntN(100); {
		case choice < 60:
			isAnswered = w.write(ctx, kv, false)
		case choice < 68:
			isAnswered = w.write(ctx, kv, true)
		case choice < 72:
			isAnswered = w.replayWrite(ctx, kv)
		case choice < 96:
			isAnswered = w.read(ctx, kv)
		default:
			slot := w.generator.chooseSlot()
			isAnswered = w.scan(ctx, kv, formatSlot(slot), formatSlot(slot+3), chooseOne[uint32](4, 100))
		}
		if cancel(); !isAnswered {
			time.Sleep(failureBackoff)
		}
	}
}

func isDefinite(response *pb.WriteResponse) bool {
	return response.Outcome == pb.Outcome_OUTCOME_APPLIED || response.Outcome == pb.Outcome_OUTCOME_CONFLICT
}

func (w *workload) send(ctx context.Context, kv kvClient, txn *pb.TxnRequest) *pb.WriteResponse {
	response := kv.write(ctx, txn)
	assert.NotEqual(w.t, pb.Failure_REASON_INVALID, response.Failure.GetReason(), "valid write {%v} got {%v}", txn, response)
	w.history.count(kv.getName() + " " + response.Outcome.String())
	return response
}

// write records all the calls with one idempotency key as one operation, which may apply once.
func (w *workload) write(ctx context.Context, kv kvClient, isIdempotent bool) bool {
	target := w.generator.choosePartition()
	op := operation{clientName: kv.getName(), txn: w.generator.newTxn(target)}
	if isIdempotent {
		op.txn.IdempotencyKey = w.generator.newUniqueValue()
	}
	op.start = getTime()
	op.response = w.send(ctx, kv, op.txn)
	for isIdempotent && !isDefinite(op.response) && !w.isStopping.Load() {
		time.Sleep(failureBackoff)
		retryCtx, cancel := newRequestContext()
		// A rejection speaks of one call, so it does not replace an unknown outcome.
		if response := w.send(retryCtx, chooseOne(w.clients...), op.txn); response.Outcome != pb.Outcome_OUTCOME_REJECTED {
			op.response = response
		}
		cancel()
	}
	op.end = getTime()
	w.history.add([]byte(target.name), op)
	target.remember(op.txn, op.response)
	if op.response.Outcome == pb.Outcome_OUTCOME_APPLIED {
		w.history.count(eventApplied)
	}
	if isIdempotent && isDefinite(op.response) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.idempotentWrites = append(w.idempotentWrites, op)
	}
	return isDefinite(op.response)
}

// replayWrite repeats a finished write with its idempotency key, often from a
// client that did not exist then. It is not recorded, so any effect is a violation.
func (w *workload) replayWrite(ctx context.Context, kv kvClient) bool {
	w.mu.Lock()
	candidates := w.idempotentWrites
	w.mu.Unlock()
	if len(candidates) == 0 {
		return true
	}
	first := chooseOne(candidates[max(0, len(candidates)-chooseOne(50, len(candidates))):]...)
	if getTime()-first.start > maxReplayAge {
		return true
	}
	event := eventReplay
	if rand.IntN(4) == 0 {
		restarted, err := client.New(ctx, client.Config{Endpoints: w.endpoints})
		if err != nil {
			return false
		}
		defer restarted.Close()
		kv, event = goClient{restarted}, eventNewClient
	}
	response := w.send(ctx, kv, first.txn)
	if isDefinite(response) {
		w.history.count(event)
		response.Replayed = first.response.Replayed // the one field that may differ
		assert.True(w.t, response.EqualVT(first.response), "replay of %v returned {%v}", first, response)
	}
	return isDefinite(response)
}

// read records each key separately, because a batch is not a snapshot.
func (w *workload) read(ctx context.Context, kv kvClient) bool {
	keys := make([][]byte, chooseOne(1, 1, 4))
	for index := range keys {
		keys[index] = formatKey(w.generator.choosePartition().name, rand.IntN(keysPerPartition))
	}
	start := getTime()
	records, err := kv.getRecords(ctx, keys)
	during := interval{start, getTime()}
	if err != nil {
		return false
	}
	hasKey := func(record *pb.Record, key []byte) bool { return bytes.Equal(record.Key, key) }
	if !assert.True(w.t, slices.EqualFunc(records, keys, hasKey), "batch get of %q returned %v", keys, records) {
		return false
	}
	for _, record := range records {
		w.history.add(record.Key, operation{interval: during, clientName: kv.getName(), records: []*pb.Record{record}})
		w.history.count(eventRead)
	}
	return true
}

// scan reports whether it read every page of [start, end).
func (w *workload) scan(ctx context.Context, kv kvClient, start, end string, limit uint32) bool {
	for next := []byte(start); len(next) > 0; {
		page := scanPage{clientName: kv.getName(), request: &pb.ScanRequest{Start: next, End: []byte(end), Limit: limit}}
		page.start = getTime()
		response, err := kv.scanPage(ctx, page.request)
		if err != nil {
			return false
		}
		page.end, page.response, next = getTime(), response, response.NextStart
		w.history.addPage(page)
		w.history.count(eventScanPage)
	}
	return true
}
