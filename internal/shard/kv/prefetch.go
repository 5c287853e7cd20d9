package kv

import "github.com/finchline/splitkv/internal/platform/prefetch"

const (
	// MaxPrefetchCount writes fit in the first-level cache.
	MaxPrefetchCount          = 32
	maxPrefetchedOperandCount = 4
	// The processor itself prefetches a longer value as it is copied.
	maxPrefetchedValueBytes = 512
)

// Prefetch overlaps the cache misses of evaluating up to MaxPrefetchCount writes. Other cores
// wrote them, and the evaluator's own tables were last used on another core too.
// Each loop reads only what the one before has prefetched.
func (e *Evaluator) Prefetch(writes []Write) {
	for index := range writes {
		prefetch.Object(writes[index].PreparedWrite)
		prefetch.Slice(limitOperands(writes[index].operands))
		prefetch.Object(writes[index].storedConflict)
	}
	clients := make([]clientID, 0, MaxPrefetchCount)
	for index := range writes {
		write := writes[index].PreparedWrite
		prefetch.Slice(limitOperands(write.conditions))
		prefetch.Slice(limitOperands(write.mutations))
		clients = append(clients, write.id.client)
	}
	for index := range writes {
		write := &writes[index]
		// A write whose first condition has failed on the stored row most likely conflicts, and stores nothing.
		mutations := limitOperands(write.mutations)
		if len(write.conditions) > 0 && len(write.operands) > 0 && !write.conditions[0].isMetBy(write.operands[0].asOf(e.entry.LogTime)) {
			mutations = nil
			prefetch.Value(e.records.getChain(write.conditions[0].hash))
			prefetch.Bytes(write.conditions[0].key)
		}
		for index := range mutations {
			m := &mutations[index]
			prefetch.Value(e.records.getChain(m.hash))
			prefetch.Bytes(m.key)
			prefetch.Bytes(m.value[:min(len(m.value), maxPrefetchedValueBytes)])
		}
	}
	for index := range writes {
		if mutations := writes[index].mutations; len(mutations) > 0 {
			e.records.prefetchNewest(mutations[0].hash)
		}
	}
	e.retries.prefetchSessions(clients)
}

// prefetchTargets loads, one level at a time, what fetcher.addTargets will read of later writes.
func prefetchTargets(writes []Write) {
	const distance = 3
	if len(writes) > 3*distance {
		prefetch.Object(writes[3*distance].PreparedWrite)
	}
	if len(writes) > 2*distance {
		prefetch.Slice(writes[2*distance].conditions)
		prefetch.Slice(writes[2*distance].mutations)
	}
	if len(writes) > distance {
		for index := range writes[distance].mutations {
			prefetch.Bytes(writes[distance].mutations[index].key)
		}
	}
}

func limitOperands[T any](list []T) []T { return list[:min(len(list), maxPrefetchedOperandCount)] }

// prefetchSessions overlaps the cache misses of adding a result for each of up to MaxPrefetchCount clients.
func (t *RetryTable) prefetchSessions(clients []clientID) {
	sessions := make([]*session, 0, MaxPrefetchCount)
	for _, client := range clients {
		if client == t.getRecent(client).client {
			continue
		}
		if s, _ := t.findSession(client); s != nil {
			prefetch.Object(s)
			sessions = append(sessions, s)
		}
	}
	for _, s := range sessions {
		if count := len(s.results); count > 0 {
			prefetch.Value(&s.results[0])
			prefetch.Value(&s.results[count-1])
		}
		if count := len(s.details); count > 0 {
			prefetch.Value(&s.details[0])
			prefetch.Value(&s.details[count-1])
		}
		prefetch.Object(s.buffers)
	}
}
