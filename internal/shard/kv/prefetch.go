package kv

import "github.com/finchline/splitkv/internal/platform/prefetch"

const (
	// prefetchWriteCount writes fit in the first-level cache.
	prefetchWriteCount = 16
	// The processor prefetches the rest of a longer value by itself.
	maxPrefetchedValueBytes = 256
)

// PrefetchAhead speeds up the evaluation of writes, if it precedes that of each
// writes[index]. A request was decoded on another core, so each pointer in it leads
// to a cache miss. Here those of many requests overlap, one level at a time.
func (e *Evaluator) PrefetchAhead(writes []Write, index int) {
	if index%prefetchWriteCount != 0 {
		return
	}
	writes = writes[index:min(index+prefetchWriteCount, len(writes))]
	for index := range writes {
		write := &writes[index]
		prefetch.Value(write.Request)
		for row := range len(write.rows) - 1 {
			prefetch.Value(e.records.getChain(write.rows[row].hash))
		}
	}
	for index := range writes {
		prefetch.Value(writes[index].Request.Txn)
	}
	for index := range writes {
		txn := writes[index].Request.Txn
		prefetch.Value(txn.GetWriteId())
		for _, condition := range txn.GetConditions() {
			prefetch.Value(condition)
		}
		for _, mutation := range txn.GetMutations() {
			prefetch.Value(mutation)
		}
	}
	for index := range writes {
		for _, mutation := range writes[index].Request.Txn.GetMutations() {
			prefetch.Value(&mutation.Key[0])
			prefetch.Bytes(mutation.Value[:min(len(mutation.Value), maxPrefetchedValueBytes)])
		}
	}
}
