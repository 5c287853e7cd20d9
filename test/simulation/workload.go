package simulation

import (
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

const (
	// The workload's partitions are "p00#" to "p15#".
	partitionCount = 16
	clientCount    = 4
	loopsPerClient = 3
	maxThinkTime   = 200 * time.Millisecond
	maxTTL         = 2 * time.Second
)

// NewGet returns a read of the given keys.
func NewGet(keys ...string) *pb.Request {
	get := &pb.BatchGetRequest{}
	for _, key := range keys {
		get.Keys = append(get.Keys, []byte(key))
	}
	return &pb.Request{Get: get}
}

// NewPut returns an unconditional write.
func NewPut(key, value string) *pb.Request {
	return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: []byte(value)})
}

// NewIncrement returns a write that adds 1 to a counter.
func NewIncrement(key string) *pb.Request {
	return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(key), Delta: 1})
}

func newWrite(mutations ...*pb.Mutation) *pb.Request {
	return &pb.Request{Txn: &pb.TxnRequest{Mutations: mutations}}
}

func formatPartition(index int) string { return fmt.Sprintf("p%02d#", index) }

// workload contends for four keys in each partition: the values a and b, a
// bounded counter, and a hold with a TTL.
type workload struct {
	*Cluster
	// lastSeen supplies conditions that often, but not always, hold.
	lastSeen map[string]*pb.Record
}

// StartWorkload starts clients that read and write until Check.
func (c *Cluster) StartWorkload() { c.StartWorkloadThrough(nil) }

// StartWorkloadThrough is StartWorkload with clients that each use only one of gateways, unless that is empty.
func (c *Cluster) StartWorkloadThrough(gateways []*Machine) {
	w := &workload{Cluster: c, lastSeen: map[string]*pb.Record{}}
	for range clientCount {
		newClient := c.NewClient
		if c.options.HasSelectingClients {
			newClient = c.NewSelectingClient
		}
		client := newClient()
		client.Gateway = drawElement(c, gateways)
		for range loopsPerClient {
			w.scheduleOperation(client)
		}
	}
}

func (w *workload) drawThinkTime() time.Duration {
	// Bursts make requests share entries and pipeline on one key.
	thinkTime := w.DrawDuration(0, maxThinkTime)
	if w.drawChance(0.5) {
		thinkTime = maxThinkTime/2 - w.Elapsed()%(maxThinkTime/2)
	}
	switch {
	case w.Elapsed() < w.surgeUntil:
		thinkTime /= 50
	case w.Elapsed() < w.idleUntil:
		thinkTime += w.idleUntil - w.Elapsed()
	}
	return thinkTime
}

func (w *workload) scheduleOperation(client *Client) {
	w.After(w.drawThinkTime(), func() {
		if !w.isQuiescing {
			w.runOperation(client)
		}
	})
}

func (w *workload) runOperation(client *Client) {
	operation := w.History.Begin(w.drawRequest())
	w.sendRequest(client, operation.Request, operation.markerKey, operation.Finish, func(*pb.Response) { w.scheduleOperation(client) })
}

// sendRequest draws how request is retried. recordResponse gets each result that the caller hears, and done the last.
func (w *workload) sendRequest(client *Client, request *pb.Request, idempotencyKey []byte, recordResponse, done func(*pb.Response)) {
	finish := func(response *pb.Response) {
		recordResponse(response)
		for _, record := range append(response.Records, response.Current) {
			w.lastSeen[string(record.GetKey())] = record
		}
		done(response)
	}
	shortTimeout := w.DrawDuration(time.Millisecond, time.Second)
	switch style := w.Rand().IntN(10); {
	case !w.options.MayAbandonRequests:
		client.retry(request, requestTimeout, finish)
	case style == 0 && request.IsWrite():
		// The client restarts, and repeats the write under a new identity.
		request.Txn.IdempotencyKey = idempotencyKey
		client.retry(request, shortTimeout, func(response *pb.Response) {
			recordResponse(response)
			w.NewClient().retry(request, requestTimeout, finish)
		})
	case style == 1:
		w.sendOnce(request, shortTimeout, finish)
	case style < 6:
		client.retry(request, shortTimeout, finish)
	default:
		client.retry(request, requestTimeout, finish)
	}
}

// sendOnce acts as a plain gRPC client, with no WriteID and no retry.
func (w *workload) sendOnce(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	isFinished := false
	finish := func(response *pb.Response) {
		if !isFinished {
			isFinished = true
			done(response)
		}
	}
	w.After(timeout, func() { finish(retry.NewLostResponse("timeout")) })
	drawElement(w.Cluster, w.Machines).Send(request, finish)
}

// drawPartition favors the middle of the key space.
func (w *workload) drawPartition() string {
	if w.drawChance(0.4) {
		return formatPartition(partitionCount/2 - w.Rand().IntN(2))
	}
	return formatPartition(w.Rand().IntN(partitionCount))
}

func (w *workload) drawRequest() *pb.Request {
	partition := w.drawPartition()
	a, b, counter, hold := partition+"a", partition+"b", partition+"counter", partition+"hold"
	value := fmt.Sprint("v", len(w.History.operations))
	ttlMillis := uint64(w.DrawDuration(time.Millisecond, maxTTL).Milliseconds())
	withCondition := func(request *pb.Request, kind pb.Condition_Kind, key string) *pb.Request {
		seen := w.lastSeen[key]
		condition := &pb.Condition{Kind: kind, Key: []byte(key)}
		switch kind {
		case pb.Condition_KIND_VERSION_EQUALS:
			condition.Version = max(seen.GetVersion(), 1)
		case pb.Condition_KIND_VALUE_EQUALS:
			condition.Value = seen.GetValue()
		}
		request.Txn.Conditions = append(request.Txn.Conditions, condition)
		return request
	}

	switch w.Rand().IntN(14) {
	case 0:
		return NewPut(a, value)
	case 1:
		return NewPut(b, fmt.Sprintf("%-200s", value))
	case 2:
		return withCondition(NewPut(a, value), pb.Condition_KIND_VERSION_EQUALS, a)
	case 3:
		txn := newWrite(NewPut(a, value).Txn.Mutations[0], NewPut(b, value).Txn.Mutations[0],
			NewIncrement(counter).Txn.Mutations[0])
		return withCondition(txn, pb.Condition_KIND_VALUE_EQUALS, a)
	case 4:
		return withCondition(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: []byte(b)}), pb.Condition_KIND_PRESENT, b)
	case 5, 6:
		return NewIncrement(counter)
	case 7:
		return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(counter), Delta: -3, Min: new(int64(0))})
	case 8:
		put := newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte(hold), Value: []byte(value), TtlMs: ttlMillis})
		return withCondition(put, pb.Condition_KIND_ABSENT, hold)
	case 9:
		return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(hold), TtlMs: ttlMillis})
	case 10, 11:
		return NewGet(a, b, counter, hold)
	case 12:
		return NewGet(hold, a, w.drawPartition()+"a", w.drawPartition()+"counter")
	default:
		// The second start lies after the partition's markers, so the page may reach a shard's end.
		start := drawElement(w.Cluster, []string{partition, partition + markerInfix + markerInfix})
		return &pb.Request{Scan: &pb.ScanRequest{Start: []byte(start), Limit: uint32(1 + w.Rand().IntN(8))}}
	}
}
