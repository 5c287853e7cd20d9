package faults

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// activeSlotCount slots take most of the load. Each split divides them in half.
	activeSlotCount = 8
	// A slot gets a new partition after this many writes or unknown outcomes,
	// because the cost of a check is exponential in the latter.
	maxPartitionWrites   = 200
	maxPartitionUnknowns = 3
	maxCounterValue      = 12
)

// The partitions of the mixed workload lie in [slotsStart, slotsEnd).
const slotsStart, slotsEnd = "p/", "p0"

// formatSlot returns the first key of a slot, which is a range of partitions.
func formatSlot(slot int) string { return fmt.Sprintf("%s%06d/", slotsStart, slot) }

// partition is the generator's view of one partition.
type partition struct {
	name                     string
	number                   int
	writeCount, unknownCount atomic.Int64
	// lastSeen supplies the operands of conditions that have a chance to hold.
	lastSeen [keysPerPartition]atomic.Pointer[pb.Record]
}

// generator produces requests on a window of slots that follows the splits.
type generator struct {
	firstSlot  atomic.Int64
	valueCount atomic.Int64

	mu    sync.Mutex
	slots map[int]*partition
}

func (g *generator) chooseSlot() int {
	firstSlot := int(g.firstSlot.Load())
	if rand.IntN(20) == 0 {
		return rand.IntN(firstSlot + 1) // An idle shard, or a route that is several splits old.
	}
	return firstSlot + rand.IntN(activeSlotCount)
}

func (g *generator) choosePartition() *partition {
	slot := g.chooseSlot()
	g.mu.Lock()
	defer g.mu.Unlock()
	current, number := g.slots[slot], 0
	if current != nil {
		if current.writeCount.Load() < maxPartitionWrites && current.unknownCount.Load() < maxPartitionUnknowns {
			return current
		}
		number = current.number + 1
	}
	g.slots[slot] = &partition{name: fmt.Sprintf("%s%04d#", formatSlot(slot), number), number: number}
	return g.slots[slot]
}

func (g *generator) newUniqueValue() []byte { return fmt.Appendf(nil, "v%d", g.valueCount.Add(1)) }

// newTxn mutates from one to all of p's keys.
func (g *generator) newTxn(p *partition) *pb.TxnRequest {
	p.writeCount.Add(1)
	txn := &pb.TxnRequest{}
	for _, index := range rand.Perm(keysPerPartition)[:chooseOne(1, 1, 2, 3)] {
		txn.Mutations = append(txn.Mutations, g.newMutation(p, index))
		if rand.IntN(2) == 0 {
			txn.Conditions = append(txn.Conditions, p.newCondition(index))
		}
	}
	return txn
}

func (g *generator) newMutation(p *partition, index int) *pb.Mutation {
	mutation := &pb.Mutation{Key: formatKey(p.name, index), TtlMs: chooseOne[uint64](0, 0, 0, 1, 50, 400, 3000)}
	switch choice := rand.IntN(10); {
	case choice == 0:
		mutation.Kind, mutation.TtlMs = pb.Mutation_KIND_DELETE, 0
	case choice == 1:
		mutation.Kind = pb.Mutation_KIND_SET_TTL
	case index == counterIndex:
		mutation.Kind, mutation.Delta = pb.Mutation_KIND_INCREMENT, chooseOne[int64](-3, -1, 1, 2, 5)
		mutation.Min, mutation.Max = proto.Int64(0), proto.Int64(maxCounterValue)
	default:
		mutation.Kind, mutation.Value = pb.Mutation_KIND_PUT, g.newUniqueValue()
	}
	return mutation
}

func (p *partition) newCondition(index int) *pb.Condition {
	condition := &pb.Condition{
		Key: formatKey(p.name, index), Kind: chooseOne(pb.Condition_KIND_ABSENT, pb.Condition_KIND_PRESENT),
	}
	if seen := p.lastSeen[index].Load(); seen.GetVersion() != 0 {
		switch rand.IntN(3) {
		case 0:
			condition.Kind, condition.Version = pb.Condition_KIND_VERSION_EQUALS, seen.Version
		case 1:
			condition.Kind, condition.Value = pb.Condition_KIND_VALUE_EQUALS, seen.Value
		}
	}
	return condition
}

// remember keeps what a write's response reveals about p.
func (p *partition) remember(txn *pb.TxnRequest, response *pb.WriteResponse) {
	switch response.Outcome {
	case pb.Outcome_OUTCOME_APPLIED:
		for _, mutation := range txn.Mutations {
			p.lastSeen[getKeyIndex(mutation.Key)].Store(&pb.Record{Version: response.Version, Value: mutation.Value})
		}
	case pb.Outcome_OUTCOME_CONFLICT:
		p.lastSeen[getKeyIndex(response.Current.Key)].Store(response.Current)
	case pb.Outcome_OUTCOME_UNKNOWN:
		p.unknownCount.Add(1)
	}
}
