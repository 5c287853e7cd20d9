package replay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

func chooseOne[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

// choosePartition is skewed, and scatters the busy partitions over the key space.
func choosePartition() int {
	return int(math.Pow(rand.Float64(), 3)*partitionCount) * 1237 % partitionCount
}

func newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), time.Duration(chooseOne(30, 200, 200, 1000, 3000))*time.Millisecond)
}

func (r *run) sendRequest() {
	if partition := choosePartition(); rand.IntN(3) == 0 {
		r.sendRead(partition)
	} else {
		r.sendWrite(partition)
	}
}

func (r *run) sendWrite(partition int) {
	history := &r.histories[partition]
	w := &write{
		id: writeID(r.lastWriteID.Add(1)), partition: partition, seat: rand.IntN(seatCount),
		isDeletion: rand.IntN(6) == 0, isConditional: rand.IntN(5) > 0,
	}
	if !w.isDeletion && rand.IntN(6) == 0 {
		w.ttl = time.Duration(chooseOne(100, 1000, 5000)) * time.Millisecond
	}
	if w.isConditional && rand.IntN(5) > 0 {
		history.mutex.Lock()
		w.expectedVersion = history.lastVersions[w.seat]
		history.mutex.Unlock()
	}
	w.start = getTime()
	switch rand.IntN(8) {
	case 0:
		r.sendUnaryWrite(w)
	case 1:
		r.sendIdempotentWrite(w)
	default:
		r.sendClientWrite(w)
	}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.writes = append(history.writes, w)
	if w.outcome == applied && !w.isDeletion {
		history.lastVersions[w.seat] = w.version
	} else if w.outcome == applied || w.outcome == conflict {
		history.lastVersions[w.seat] = w.current.version
	}
}

func (r *run) sendClientWrite(w *write, txnOptions ...client.Option) {
	var options []client.Option
	if w.isConditional {
		options = append(options, client.IfVersion(w.expectedVersion))
	}
	if w.ttl > 0 {
		options = append(options, client.WithTTL(w.ttl))
	}
	operation := client.OpDelete(formatSeatKey(w.partition, w.seat), options...)
	if !w.isDeletion {
		operation = client.OpPut(formatSeatKey(w.partition, w.seat), makeValue(w.id), options...)
	}
	ctx, cancel := newRequestContext()
	defer cancel()
	result, err := chooseOne(r.clients...).Txn(ctx, []client.Op{
		operation, client.OpIncrement(formatCounterKey(w.partition), 1), client.OpPut(formatMarkerKey(w), nil),
	}, txnOptions...)
	w.end = getTime()
	if err == nil {
		w.outcome, w.version, w.counter = applied, result.Version, int(result.Counters[0])
	} else if failure, ok := errors.AsType[*client.ConflictError](err); ok {
		w.outcome, w.current = conflict, parseSeat(failure.Current)
	} else if failure, ok := errors.AsType[*client.UnknownError](err); ok {
		w.outcome, w.end = unknown, failure.SettledAt.Sub(startTime)
	} else {
		w.outcome = rejected
	}
}

// sendIdempotentWrite sends w twice, as a caller does that restarts.
func (r *run) sendIdempotentWrite(w *write) {
	key, second := client.WithIdempotencyKey(fmt.Sprint(w.id)), *w
	r.sendClientWrite(w, key)
	r.sendClientWrite(&second, key)
	isDecided := func(w *write) bool { return w.outcome == applied || w.outcome == conflict }
	if isDecided(w) && isDecided(&second) {
		if second.end = w.end; second != *w {
			r.t.Errorf("one idempotency key returned %+v and %+v", *w, second)
		}
	} else if !isDecided(w) && second.outcome != rejected {
		if w.outcome == unknown && second.outcome == unknown {
			second.end = max(second.end, w.end)
		}
		*w = second
	}
}

func (r *run) sendUnaryWrite(w *write) {
	key := []byte(formatSeatKey(w.partition, w.seat))
	txn := &pb.TxnRequest{Mutations: []*pb.Mutation{
		{Kind: pb.Mutation_KIND_DELETE, Key: key},
		{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(formatCounterKey(w.partition)), Delta: 1},
		{Kind: pb.Mutation_KIND_PUT, Key: []byte(formatMarkerKey(w))},
	}}
	if !w.isDeletion {
		txn.Mutations[0] = &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: key, Value: makeValue(w.id), TtlMs: uint64(w.ttl.Milliseconds())}
	}
	if w.isConditional {
		txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_VERSION_EQUALS, Key: key, Version: w.expectedVersion}}
	}
	ctx, cancel := newRequestContext()
	defer cancel()
	response, _ := chooseOne(r.unaryClients...).Txn(ctx, txn) // An error leaves the outcome unknown.
	switch w.end = getTime(); response.GetOutcome() {
	case pb.Outcome_OUTCOME_APPLIED:
		w.outcome, w.version, w.counter = applied, response.Version, int(response.Counters[0])
	case pb.Outcome_OUTCOME_CONFLICT:
		w.outcome, w.current = conflict, parseSeat(convertRecord(response.Current))
	case pb.Outcome_OUTCOME_REJECTED:
		w.outcome = rejected
	default:
		w.outcome, w.end = unknown, never
	}
}

func convertRecord(record *pb.Record) client.Record {
	return client.Record{Key: string(record.Key), Value: record.Value, Version: record.Version}
}

func (r *run) sendRead(partition int) {
	ctx, cancel := newRequestContext()
	defer cancel()
	o := observation{source: chooseOne("get", "get", "scan", "unary scan"), start: getTime()}
	records, err := r.readPartition(ctx, o.source, partition)
	if o.end = getTime(); err != nil {
		return
	}
	for _, record := range records {
		o.addRecord(record)
	}
	r.addObservation(partition, o)
}

func (r *run) readPartition(ctx context.Context, source string, partition int) (records []client.Record, _ error) {
	start, end := formatPartition(partition), formatPartition(partition)+"m"
	switch source {
	case "get":
		keys := []string{formatCounterKey(partition)}
		for seat := range seatCount {
			keys = append(keys, formatSeatKey(partition, seat))
		}
		return chooseOne(r.clients...).BatchGet(ctx, keys...)
	case "scan":
		page, err := chooseOne(r.clients...).ScanPage(ctx, start, end, 0)
		return page.Records, err
	}
	response, err := chooseOne(r.unaryClients...).Scan(ctx, &pb.ScanRequest{Start: []byte(start), End: []byte(end)})
	for _, record := range response.GetRecords() {
		records = append(records, convertRecord(record))
	}
	return records, err
}

func (r *run) addObservation(partition int, o observation) {
	history := &r.histories[partition]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.observations = append(history.observations, o)
}

func (r *run) addState(state *clusterState, source string, start, end time.Duration) {
	for partition, o := range state.partitions {
		o.source, o.start, o.end = source, start, end
		r.addObservation(partition, o)
	}
}
