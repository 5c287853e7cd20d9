package retention

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

// uniformLog has the entries 11 to 100, of one byte each.
type uniformLog struct{}

func (uniformLog) FirstIndex() (uint64, error)      { return 11, nil }
func (uniformLog) BytesAfter(index ids.Index) int64 { return 100 - int64(index) }

func TestRelease(t *testing.T) {
	const copyBytes = 80
	for name, test := range map[string]struct {
		hold    Hold
		request Request
		through ids.Index
		reason  Reason
	}{
		"within the limits":         {Hold{After: 30}, Request{Through: 50, ForcedThrough: 30}, 30, ""},
		"not in the way":            {Hold{After: 50}, Request{Through: 50, IsDiskLow: true}, 50, ""},
		"already truncated":         {Hold{After: 9}, Request{Through: 50}, 50, ReasonTruncated},
		"larger than a copy":        {Hold{After: 10, IsUrgent: true}, Request{Through: 50}, 50, ReasonHoldLimit},
		"beyond the node's limit":   {Hold{After: 30}, Request{Through: 50, ForcedThrough: 31}, 50, ReasonLogLimit},
		"urgent, beyond that limit": {Hold{After: 30, IsUrgent: true}, Request{Through: 50, ForcedThrough: 31}, 30, ""},
		"urgent, on a low disk":     {Hold{After: 30, IsUrgent: true}, Request{Through: 50, IsDiskLow: true}, 50, ReasonDiskLow},
	} {
		var holds Holds
		holds.Put(Hold{After: 25})
		holds.Put(test.hold)
		through, drops := holds.Release(test.request, uniformLog{}, copyBytes)
		require.Equal(t, test.through, through, name)
		if test.reason != "" {
			require.Equal(t, []Drop{{test.hold, test.reason}}, drops, name)
			_, drops = holds.Release(test.request, uniformLog{}, copyBytes)
		}
		require.Empty(t, drops, name)
	}
}

func TestDroppedHoldLeavesTheOthers(t *testing.T) {
	var holds Holds
	for id, after := range []ids.Index{20, 45, 40} {
		holds.Put(Hold{Owner: Owner{KindMember, uint64(id)}, After: after})
	}
	through, drops := holds.Release(Request{Through: 50, ForcedThrough: 30}, uniformLog{}, 100)
	require.EqualValues(t, 40, through)
	require.Len(t, drops, 1)
}

func TestPlanFollowsFreeSpaceAndIndexMemory(t *testing.T) {
	const gib = 1 << 30
	limits := Limits{RetainBytes: gib / 2, FlushBytes: gib, HoldBytes: 64 * gib, IndexBytes: gib / 2, LowDiskBytes: gib}
	for name, test := range map[string]struct {
		usage       Usage
		holdBytes   int64
		isOverLimit bool
	}{
		"unmeasured disk": {Usage{DiskBytes: gib, FreeBytes: math.MaxInt64}, 64 * gib, false},
		"medium disk":     {Usage{DiskBytes: 20 * gib, UsedBytes: 20 * gib, FreeBytes: 81 * gib}, 25 * gib, false},
		"stores grew":     {Usage{DiskBytes: 20 * gib, UsedBytes: 20 * gib, FreeBytes: 21 * gib}, 10 * gib, true},
		"small disk":      {Usage{FreeBytes: 5 * gib}, 4 * gib, false},
		"low disk":        {Usage{FreeBytes: gib - 1}, gib / 16, true},
		"full index":      {Usage{UsedBytes: 10 * gib, IndexBytes: gib, FreeBytes: 900 * gib}, 5 * gib, true},
	} {
		plan := NewPlan(limits, test.usage)
		require.Equal(t, test.holdBytes, plan.HoldBytes, name)
		require.Equal(t, test.isOverLimit, plan.IsOverLimit, name)
	}
}

func TestWindowReturnsAnIndexThatIsOldEnough(t *testing.T) {
	var w Window
	for minute := range 200 {
		aged := int(w.Advance(ids.Index(minute), time.Duration(minute)*time.Minute, time.Hour))
		require.True(t, aged <= max(minute-60, 0) && aged >= minute-62, "index %d at minute %d", aged, minute)
	}
	require.LessOrEqual(t, len(w.samples), windowSampleCount+1)
}
