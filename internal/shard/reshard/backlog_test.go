package reshard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogIsAwaitedOnlyWhileItShrinksFastEnough(t *testing.T) {
	for name, test := range map[string]struct {
		getMebibytes    func(second int64) int64
		expectedSeconds int64
	}{
		"ends in 100 s":      {func(second int64) int64 { return 1000 - 10*second }, 100},
		"ends in 1,000 s":    {func(second int64) int64 { return 1000 - second }, 6},
		"grows":              {func(second int64) int64 { return 1000 + second }, 6},
		"stops shrinking":    {func(second int64) int64 { return max(1000-100*second, 100) }, 14},
		"becomes a snapshot": {func(second int64) int64 { return min(1+1000*second, 1000-50*second) }, 20},
	} {
		var backlog Backlog
		var second int64
		for test.getMebibytes(second) > 0 && backlog.Update(test.getMebibytes(second)<<20, time.Hour+time.Duration(second)*time.Second) {
			second++
		}
		require.Equal(t, test.expectedSeconds, second, name)
	}
}
