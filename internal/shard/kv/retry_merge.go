package kv

import (
	"maps"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
)

// MergeRetryTables returns the table of a merge's child at logTime: the union of the results, with each client's
// highest watermark and deadline. A watermark covers a client's writes to all shards. It only reads its arguments.
func MergeRetryTables(logTime ids.Timestamp, parents ...*RetryTable) *RetryTable {
	merged, isCopied := &RetryTable{logTime: logTime}, map[*generation]bool{}
	for _, parent := range parents {
		for _, g := range parent.generations {
			if isCopied[g] { // Siblings share the generations from before their split.
				continue
			}
			isCopied[g] = true
			for _, client := range slices.SortedFunc(maps.Keys(g.sessions), compareClients) {
				merged.addSession(client, g.sessions[client])
			}
		}
	}
	return merged
}

// addSession omits what has expired. The merged table is one generation, which each later merge would otherwise renew whole.
func (t *RetryTable) addSession(client clientID, s *session) {
	if s.deadline < t.logTime {
		return
	}
	t.add(client, s.watermark, storedResult{deadline: s.deadline})
	target, _ := t.findSession(client)
	for index, header := range s.results {
		if header.sequence >= target.watermark && header.value.deadline >= t.logTime {
			t.add(client, s.watermark, s.getResult(index))
		}
	}
}
