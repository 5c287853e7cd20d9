package heap

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReservedGoalDoesNotGrowWithTheLiveHeap(t *testing.T) {
	const headroomBytes = 64 << 20
	defer Reserve(headroomBytes)()
	initialBytes := readUsage().liveBytes
	live := make([]byte, headroomBytes/4)
	runtime.GC()
	require.Eventually(t, func() bool { return readUsage().goalBytes < 2*(initialBytes+headroomBytes) }, time.Minute, time.Millisecond)
	runtime.KeepAlive(live)
}
