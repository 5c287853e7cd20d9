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
		prefetch.Slice(writes[index].operands[:min(len(writes[index].operands), maxPrefetchedOperandCount)])
	}
	clients := make([]clientID, 0, MaxPrefetchCount)
	for index := range writes {
		write := writes[index].PreparedWrite
		prefetchFirst(write.conditions)
		prefetchFirst(write.mutations)
		clients = append(clients, write.id.client)
	}
	for index := range writes {
		if mutations := writes[index].mutations; len(mutations) > 0 {
			first := &mutations[0]
			prefetch.Value(e.records.getChain(first.hash))
			prefetch.Bytes(first.key)
			prefetch.Bytes(first.value[:min(len(first.value), maxPrefetchedValueBytes)])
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

func prefetchFirst[T any](list []T) {
	if len(list) > 0 {
		prefetch.Object(&list[0])
	}
}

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
	}
}
