package changefeed

import (
	"sort"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// A replica keeps maxMarkCount marks that are markInterval apart, which covers the lifetime of a cursor.
const (
	markInterval = time.Second
	maxMarkCount = 1024
)

// GetCompleteBefore returns a time before which every commit has its changes in the entries through that of applied.
func GetCompleteBefore(applied *statemachine.Applied) ids.Timestamp {
	return applied.Txns.GetResolvedTime(keys.Range{}, applied.LogTime)
}

type mark struct {
	index          ids.Index
	completeBefore ids.Timestamp
}

// MarkHistory has past results of GetCompleteBefore, for the watchers that lag: an entry does not say which intents were unresolved.
// A copy is immutable.
type MarkHistory struct{ marks []mark }

// AddMark takes the indexes in ascending order.
func (h *MarkHistory) AddMark(index ids.Index, completeBefore ids.Timestamp) {
	if count := len(h.marks); count == 0 || completeBefore.Sub(h.marks[count-1].completeBefore) >= markInterval {
		h.marks = append(h.marks[max(count+1-maxMarkCount, 0):], mark{index, completeBefore})
	}
}

// findCompleteBefore returns zero if every mark follows index.
func (h *MarkHistory) findCompleteBefore(index ids.Index) ids.Timestamp {
	count := sort.Search(len(h.marks), func(position int) bool { return h.marks[position].index > index })
	if count == 0 {
		return 0
	}
	return h.marks[count-1].completeBefore
}
