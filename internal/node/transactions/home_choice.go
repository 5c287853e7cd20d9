package transactions

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A home takes no lock, so its keys take thousands of transactions a second, and no other shard's outage keeps them locked.
// A bound marks the counters that need that. So the home is the partition of the bounded increment whose key the
// coordinator has seen most often, unless the transaction writes a more frequent key in its first partition.
// No result depends on the choice; see kv/result_locks.go.

// generationUseCount bounds a keyUseTable, which counts the last one or two generations of uses.
const generationUseCount = 4096

// keyUseTable has the recent uses of keys, by their hashes.
type keyUseTable struct {
	current, previous map[uint64]int
	currentUseCount   int
}

// recordUse returns the number of earlier uses of key.
func (t *keyUseTable) recordUse(key []byte) (useCount int) {
	hash := xxhash.Sum64(key)
	useCount = t.current[hash] + t.previous[hash]
	t.current[hash]++
	t.currentUseCount++
	return useCount
}

// rotateIfFull precedes the uses of each transaction, so that keys which always come together have equal counts.
func (t *keyUseTable) rotateIfFull() {
	if t.current == nil || t.currentUseCount >= generationUseCount {
		t.previous, t.current, t.currentUseCount = t.current, make(map[uint64]int, len(t.current)), 0
	}
}

func isBoundedIncrement(m *pb.Mutation) bool { return m.Min != nil || m.Max != nil }

// chooseHome returns the index of a part. Of keys with equal counts, the first bounded increment has precedence.
func (t *keyUseTable) chooseHome(p *plan) (homeIndex int) {
	if !slices.ContainsFunc(p.parts[firstIndex+1:], func(other part) bool { return slices.ContainsFunc(other.mutations, isBoundedIncrement) }) {
		return firstIndex
	}
	t.rotateIfFull()
	highestCount := -1
	for _, isBounded := range [...]bool{true, false} {
		for mutationIndex, m := range p.txn.Mutations {
			partIndex := p.partIndexes[len(p.txn.Conditions)+mutationIndex]
			if isBoundedIncrement(m) != isBounded || !isBounded && (partIndex != firstIndex || m.Kind == pb.Mutation_KIND_GET) ||
				slices.ContainsFunc(p.txn.Mutations[:mutationIndex], func(earlier *pb.Mutation) bool { return isSameWrite(earlier, m) }) {
				continue
			}
			if useCount := t.recordUse(m.Key); useCount > highestCount {
				homeIndex, highestCount = partIndex, useCount
			}
		}
	}
	return homeIndex
}

// isSameWrite keeps a key that one transaction writes twice from counting as frequent.
func isSameWrite(a, b *pb.Mutation) bool {
	return a.Kind != pb.Mutation_KIND_GET && isBoundedIncrement(a) == isBoundedIncrement(b) && string(a.Key) == string(b.Key)
}
