package signals

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecentMinimumKeepsASampleForOneToTwoWindows(t *testing.T) {
	var minimum RecentMinimum
	require.EqualValues(t, 7, minimum.AddSample(7, 0))
	require.EqualValues(t, 5, minimum.AddSample(5, minimumWindow-1))
	require.EqualValues(t, 5, minimum.AddSample(8, minimumWindow))
	require.EqualValues(t, 5, minimum.AddSample(9, 2*minimumWindow-1))
	require.EqualValues(t, 8, minimum.AddSample(9, 2*minimumWindow))
	require.EqualValues(t, 20, minimum.AddSample(20, time.Hour))
}
