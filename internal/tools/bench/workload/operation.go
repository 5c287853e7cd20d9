package workload

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/prefetch"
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
	// Next, if EndOperation sets it, must be sent by the same client.
	Next *Operation

	address  address
	accesses []checker.Access
	floor    checker.Count

	block     *operationBlock
	generator *Generator
}

// PrefetchAccesses starts to load what EndOperation will read.
func (o *Operation) PrefetchAccesses() {
	if o.block != nil { // Other generators' operations have only a Request.
		prefetch.Object(&o.block.condition)
	}
	for index, access := range o.accesses {
		o.generator.getRegisters(o.getAccessTable(index)).PrefetchAccess(access)
	}
}

// PrefetchFirstKey starts to load the key that most conflicts name.
func (o *Operation) PrefetchFirstKey() {
	if o.block != nil {
		prefetch.Bytes(o.block.condition.Key)
	}
}

// operationStorage holds the parts of a request. It is reused, so that the
// driver's garbage collector does not limit what it can measure.
type operationStorage struct {
	txn        pb.TxnRequest
	conditions []*pb.Condition
	mutations  []*pb.Mutation
	// unused is the empty slice at the end of the used part of the block's buffer, or of this larger one.
	buffer, unused []byte
}

// operationBlock holds all that a write of one key needs, so that its address suffices to prefetch it.
// It leaves the cache while its request is in flight.
type operationBlock struct {
	operation  Operation
	accesses   [8]checker.Access
	storage    operationStorage
	conditions [1]*pb.Condition
	mutations  [1]*pb.Mutation
	condition  pb.Condition
	mutation   pb.Mutation
	buffer     [valueBytes + 64]byte
}

func newOperationBlock() *operationBlock {
	b := &operationBlock{}
	b.conditions[0], b.mutations[0], b.operation.accesses = &b.condition, &b.mutation, b.accesses[:0]
	b.storage = operationStorage{conditions: b.conditions[:], mutations: b.mutations[:]}
	return b
}

// ReleaseOperation lets a later request reuse the memory of an operation that has ended.
func (g *Generator) ReleaseOperation(operation *Operation) {
	g.released = append(g.released, operation.block)
	// The operations of one backlog would lengthen every later garbage collection, so those that stay unused are dropped.
	const trimIntervalCount = 8192
	if g.releaseCount++; g.releaseCount%trimIntervalCount == 0 {
		g.released = slices.Delete(g.released, 0, g.minReleasedCount/2)
		g.minReleasedCount = len(g.released)
	}
}

func (g *Generator) newOperation(t table, index int) *Operation {
	if len(g.released) == 0 {
		g.released = append(g.released, newOperationBlock())
	}
	last := len(g.released) - 1
	block := g.released[last]
	g.released[last], g.minReleasedCount = nil, min(g.minReleasedCount, last)
	if g.released = g.released[:last]; last > 0 {
		prefetch.Object(g.released[last-1])
	}
	operation := &block.operation
	*operation = Operation{address: address{g.id, t, index}, accesses: operation.accesses[:0], block: block, generator: g}
	section, _ := g.sale.layout.locateKey(operation.address)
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
	operation := g.newTxn(t, first, count)
	for index := range count {
		g.addWrite(operation, address{g.id, t, first + index}, write, valueSize)
	}
	return operation
}

// newTxn returns an empty transaction with room for keyCount calls of addWrite.
func (g *Generator) newTxn(t table, first, keyCount int) *Operation {
	operation := g.newOperation(t, first)
	storage := &operation.block.storage
	for len(storage.mutations) < keyCount {
		storage.conditions, storage.mutations = append(storage.conditions, &pb.Condition{}), append(storage.mutations, &pb.Mutation{})
	}
	storage.txn = pb.TxnRequest{}
	storage.unused, operation.Request.Txn = operation.block.buffer[:0], &storage.txn
	if byteCount := keyCount * (g.sale.layout.getMaxKeyBytes() + valueBytes); byteCount > cap(storage.unused) {
		storage.buffer = slices.Grow(storage.buffer, byteCount)
		storage.unused = storage.buffer
		for index := 1; index < keyCount; index++ {
			prefetch.Object(storage.conditions[index])
			prefetch.Object(storage.mutations[index])
		}
		prefetch.Bytes(storage.buffer[:byteCount])
	}
	return operation
}

func (g *Generator) addWrite(operation *Operation, target address, write checker.Write, valueSize int) {
	storage, count := &operation.block.storage, len(operation.block.storage.txn.Mutations)+1
	storage.txn.Conditions, storage.txn.Mutations = storage.conditions[:count:count], storage.mutations[:count:count]
	condition, mutation := storage.conditions[count-1], storage.mutations[count-1]
	*condition, *mutation = pb.Condition{}, pb.Mutation{}
	buffer := g.sale.layout.appendKey(storage.unused, target)
	key := slices.Clip(buffer)
	condition.Kind, condition.Key = pb.Condition_KIND_ABSENT, key
	if write.IfVersion != 0 {
		condition.Kind, condition.Version = pb.Condition_KIND_VERSION_EQUALS, uint64(write.IfVersion)
	}
	mutation.Kind, mutation.Key = pb.Mutation_KIND_DELETE, key
	if write.Stamp != 0 { // A large value does not fit, and is allocated apart.
		buffer = appendValue(buffer[len(buffer):], key, write.Stamp, valueSize, g.sale.options.Mix.valueStyle)
		mutation.Kind, mutation.Value, mutation.TtlMs = pb.Mutation_KIND_PUT, buffer, uint64(write.TTL.Milliseconds())
	}
	storage.unused = buffer[len(buffer):]
}

func (g *Generator) newIncrement(counter int) *Operation {
	operation := g.newTxn(counterTable, counter, 1)
	storage := &operation.block.storage
	key := g.sale.layout.appendKey(storage.unused, operation.address)
	*storage.mutations[0] = pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: key, Delta: 1, Max: &counterLimit}
	storage.txn.Mutations = storage.mutations[:1:1]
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
