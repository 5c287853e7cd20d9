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

// GetCompleteBefore returns a time before which every commit and every watched expiry has its
// changes in the entries through that of applied, or zero. Without ids.FeatureExpiryMarks, it does not cover expiries.
func GetCompleteBefore(applied *statemachine.Applied, version ids.ClusterVersion) ids.Timestamp {
	loggedBefore := applied.ExpiryMark
	if loggedBefore == 0 && !version.Allows(ids.FeatureExpiryMarks) {
		loggedBefore = applied.LogTime
	}
	return applied.Txns.GetResolvedTime(keys.Range{}, loggedBefore)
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
