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
			// Log time has passed the deadlines of such a generation, and siblings share those from before their split.
			if g.deadline < logTime || isCopied[g] {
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

func (t *RetryTable) addSession(client clientID, s *session) {
	t.add(client, s.watermark, storedResult{deadline: s.deadline})
	target, _ := t.findSession(client)
	for index, header := range s.results {
		if header.sequence >= target.watermark {
			t.add(client, s.watermark, s.getResult(index))
		}
	}
}
