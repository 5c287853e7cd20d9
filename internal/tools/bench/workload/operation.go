package workload

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// RegionCount is the number of key ranges of a sale in which write pauses are
// measured apart, so that a serving child does not hide its stalled sibling.
const RegionCount = 16

// Operation is one request, with what the checker needs to judge its answer.
type Operation struct {
	Request pb.Request
	// Region is below RegionCount.
	Region int

	address  address
	accesses []checker.Access
	floor    checker.Count
	// firstAccess saves an allocation in a request on one key.
	firstAccess [1]checker.Access
}

// txnStorage holds the messages of a transaction on one key in one allocation.
type txnStorage struct {
	txn        pb.TxnRequest
	condition  pb.Condition
	mutation   pb.Mutation
	conditions [1]*pb.Condition
	mutations  [1]*pb.Mutation
}

func (g *Generator) newOperation(t table, index int) *Operation {
	operation := &Operation{address: address{g.id, t, index}}
	operation.accesses = operation.firstAccess[:0]
	section, _ := g.sale.layout.locate(operation.address)
	if g.sale.options.Mix.hasHotPartition && t != cartTable {
		section = sectionCount / 2
	}
	operation.Region = section * RegionCount / sectionCount
	return operation
}

func (g *Generator) makeKey(t table, index int) []byte {
	return g.sale.layout.appendKey(make([]byte, 0, g.sale.layout.getMaxKeyBytes()), address{g.id, t, index})
}

// newWrite builds a transaction that applies write to count keys from first on.
func (g *Generator) newWrite(t table, first, count int, write checker.Write, valueSize int) *Operation {
	storage := &txnStorage{}
	txn := &storage.txn
	txn.Conditions, txn.Mutations = storage.conditions[:0], storage.mutations[:0]
	if count > 1 {
		txn.Conditions, txn.Mutations = make([]*pb.Condition, 0, count), make([]*pb.Mutation, 0, count)
	}
	if write.Stamp == 0 {
		valueSize = 0
	}
	buffer := make([]byte, 0, count*(g.sale.layout.getMaxKeyBytes()+valueSize))
	for index := range count {
		condition, mutation := &storage.condition, &storage.mutation
		if index > 0 {
			condition, mutation = &pb.Condition{}, &pb.Mutation{}
		}
		buffer = g.sale.layout.appendKey(buffer[len(buffer):], address{g.id, t, first + index})
		key := buffer[:len(buffer):len(buffer)]
		condition.Kind, condition.Key = pb.Condition_KIND_ABSENT, key
		if write.IfVersion != 0 {
			condition.Kind, condition.Version = pb.Condition_KIND_VERSION_EQUALS, uint64(write.IfVersion)
		}
		mutation.Kind, mutation.Key = pb.Mutation_KIND_DELETE, key
		if write.Stamp != 0 {
			buffer = appendValue(buffer[len(buffer):], key, write.Stamp, valueSize)
			mutation.Kind, mutation.Value, mutation.TtlMs = pb.Mutation_KIND_PUT, buffer, uint64(write.TTL.Milliseconds())
		}
		txn.Conditions, txn.Mutations = append(txn.Conditions, condition), append(txn.Mutations, mutation)
	}
	operation := g.newOperation(t, first)
	operation.Request.Txn = txn
	return operation
}

func (g *Generator) newIncrement(counter int) *Operation {
	operation := g.newOperation(counterTable, counter)
	operation.Request.Txn = &pb.TxnRequest{Mutations: []*pb.Mutation{
		{Kind: pb.Mutation_KIND_INCREMENT, Key: g.makeKey(counterTable, counter), Delta: 1, Max: &counterLimit},
	}}
	return operation
}

func (g *Generator) newGet(t table, index int) *Operation {
	operation := g.newOperation(t, index)
	operation.Request.Get = &pb.BatchGetRequest{Keys: [][]byte{g.makeKey(t, index)}}
	return operation
}

func (g *Generator) newRowScan(first int) *Operation {
	operation := g.newOperation(seatTable, first)
	operation.Request.Scan = &pb.ScanRequest{
		Start: g.makeKey(seatTable, first),
		End:   keys.Successor(g.makeKey(seatTable, first+seatsPerRow-1)),
	}
	return operation
}
