package bench

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/google/btree"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// defects are the ways in which a memoryStore can be wrong. Each affects about
// one in a hundred of the requests that it can.
type defects struct {
	dropsWrites, dropsOrders, repeatsWrites, repeatsIncrements, readsStale bool
	ignoresHolds, appliesRefused, repeatsVersions, corruptsValues          bool
	dropsPreloadedRows, dropsLastMutations                                 bool
	// expiryError shifts the end of every TTL.
	expiryError time.Duration
}

// memoryStore is a linearizable store behind a network with random delays.
type memoryStore struct {
	defects
	// isUnreliable refuses, loses and delays requests as a correct store may.
	isUnreliable bool

	mutex       sync.Mutex
	random      *rand.Rand
	records     *btree.BTreeG[*pb.Record]
	previous    map[string]*pb.Record
	lastVersion uint64
}

func newMemoryStore(defects defects) *memoryStore {
	return &memoryStore{
		defects: defects, random: rand.New(rand.NewPCG(1, 2)), previous: map[string]*pb.Record{},
		records: btree.NewG(16, func(a, b *pb.Record) bool { return bytes.Compare(a.Key, b.Key) < 0 }),
	}
}

func (s *memoryStore) getTarget() Target {
	connect := func(context.Context, int) (Connection, error) { return s, nil }
	return Target{ConnectLoad: connect, ConnectBulk: connect, SampleNodes: func(context.Context) []*pb.GetNodeResponse {
		return nil
	}}
}

func (s *memoryStore) Stats() client.Stats { return client.Stats{} }
func (s *memoryStore) Close()              {}

func (s *memoryStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	request = request.CloneVT() // as the network does
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A delay of zero can crash the race detector; see docs/development.md.
	drawDelay := func(limit time.Duration) time.Duration { return 1 + time.Duration(s.random.Int64N(int64(limit))) }
	requestDelay, responseDelay := drawDelay(10*time.Millisecond), drawDelay(10*time.Millisecond)
	respond := func(response *pb.Response) { time.AfterFunc(responseDelay, func() { done(response) }) }
	mayFail := s.isUnreliable && timeout != bulkTimeout
	switch {
	case mayFail && s.random.IntN(20) == 0:
		respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED})
		return
	case mayFail && s.random.IntN(10) == 0:
		// The request is lost, or runs at any time before its deadline.
		respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})
		if s.random.IntN(2) == 0 {
			return
		}
		requestDelay, respond = drawDelay(timeout), func(*pb.Response) {}
	}
	time.AfterFunc(requestDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		respond(s.executeRequest(request))
	})
}

func (s *memoryStore) isTriggered(defect bool) bool { return defect && s.random.IntN(100) == 0 }

func (s *memoryStore) executeRequest(request *pb.Request) *pb.Response {
	if err := request.ValidateFromClient(); err != nil {
		panic(err)
	}
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	switch {
	case request.Txn != nil:
		response = s.executeTxn(request.Txn)
		isIncrement := len(request.Txn.Conditions) == 0
		if s.isTriggered(s.repeatsWrites && !isIncrement || s.repeatsIncrements && isIncrement) {
			response = s.executeTxn(request.Txn)
		} else if s.isTriggered(s.appliesRefused) {
			response = &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED}
		}
	case request.Get != nil:
		record := s.getRecord(request.Get.Keys[0])
		if previous := s.previous[string(record.Key)]; previous != nil && s.isTriggered(s.readsStale) {
			record = previous
		} else if record.Version != 0 && s.isTriggered(s.corruptsValues) {
			record = record.CloneVT()
			record.Value[len(record.Value)-1] ^= 0x40
		}
		response.Records = []*pb.Record{record}
	case request.Scan != nil:
		limit := 1 + s.random.IntN(64)
		s.records.AscendRange(&pb.Record{Key: request.Scan.Start}, &pb.Record{Key: request.Scan.End}, func(record *pb.Record) bool {
			if len(response.Records) == limit {
				response.NextStart = record.Key
			} else if !s.isExpired(record) {
				response.Records = append(response.Records, record)
			}
			return response.NextStart == nil
		})
	default:
		s.lastVersion++
		response.Version, response.LoadedCount = s.lastVersion, uint32(1+s.random.IntN(len(request.Load.Records)))
		for _, record := range request.Load.Records[:response.LoadedCount] {
			if !s.isTriggered(s.dropsPreloadedRows) {
				s.records.ReplaceOrInsert(&pb.Record{Key: record.Key, Value: record.Value, Version: s.lastVersion})
			}
		}
	}
	return response
}

func (s *memoryStore) isExpired(record *pb.Record) bool {
	return record.ExpiresAtMicros != 0 && time.Now().Add(-s.expiryError).UnixMicro() > record.ExpiresAtMicros
}

func (s *memoryStore) getRecord(key []byte) *pb.Record {
	absent := &pb.Record{Key: key}
	if record, isFound := s.records.Get(absent); isFound && !s.isExpired(record) {
		return record
	}
	return absent
}

func (s *memoryStore) executeTxn(txn *pb.TxnRequest) *pb.Response {
	skipsConditions := txn.Mutations[0].TtlMs > 0 && s.isTriggered(s.ignoresHolds)
	for _, condition := range txn.Conditions {
		if current := s.getRecord(condition.Key); current.Version != condition.Version && !skipsConditions {
			return &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: current}
		}
	}
	s.lastVersion++
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: s.lastVersion}
	if current := s.getRecord(txn.Mutations[0].Key); current.Version != 0 && s.isTriggered(s.repeatsVersions) {
		response.Version = current.Version
	}
	isDropped := s.isTriggered(s.dropsWrites || s.dropsOrders && bytes.Contains(txn.Mutations[0].Key, []byte("/order/")))
	for _, mutation := range txn.Mutations {
		current := s.getRecord(mutation.Key)
		record := &pb.Record{Key: mutation.Key, Value: mutation.Value, Version: response.Version}
		if mutation.TtlMs > 0 {
			record.ExpiresAtMicros = time.Now().UnixMicro() + int64(mutation.TtlMs)*1000
		}
		if mutation.Kind == pb.Mutation_KIND_INCREMENT {
			count, _ := strconv.ParseInt(string(current.Value), 10, 64) // an absent key counts as 0
			record.Value, response.Counters = strconv.AppendInt(nil, count+1, 10), []int64{count + 1}
		}
		switch s.previous[string(mutation.Key)] = current; {
		case isDropped, mutation == txn.Mutations[len(txn.Mutations)-1] && s.isTriggered(s.dropsLastMutations):
		case mutation.Kind == pb.Mutation_KIND_DELETE:
			s.records.Delete(record)
		default:
			s.records.ReplaceOrInsert(record)
		}
	}
	return response
}
