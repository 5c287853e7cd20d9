package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImportSkipsOnlyLinesThatExpiredInLogTime(t *testing.T) {
	for _, overwrite := range []bool{false, true} {
		cluster := newFakeCluster()
		cluster.clockOffset = time.Hour
		var input strings.Builder
		expectedValues := map[string]string{}
		for minute := -9; minute <= 10; minute++ {
			key, expiry := fmt.Sprint("hold", minute), cluster.logTime.Add(time.Duration(minute)*time.Minute)
			fmt.Fprintf(&input, `{"key":%q,"value":"cart","expires_at":%q}`+"\n", key, expiry.Format(time.RFC3339))
			if minute > 0 {
				expectedValues[key] = "cart"
			}
		}
		omissions, err := Import(t.Context(), cluster, strings.NewReader(input.String()), ImportOptions{Overwrite: overwrite}, new(Progress))
		require.NoError(t, err)
		require.Equal(t, expectedValues, cluster.getValues())
		require.Equal(t, Omissions{ExpiredCount: 10}, omissions)
	}
}
