package maxprocs

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCoreCountIgnoresLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	coreCount := runtime.GOMAXPROCS(0)
	setLimit(1)
	assert.Equal(t, 1, runtime.GOMAXPROCS(0))
	assert.Equal(t, coreCount, GetCoreCount())
	setLimit(0)
	assert.Equal(t, coreCount, runtime.GOMAXPROCS(0))
	assert.False(t, IsLimited())
}

var allocationSink []byte

// This checks maxHeadroomShare against the runtime's pacer.
func TestCycleIsEndingBeforeRuntimeCollects(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	liveHeap := make([]byte, 64<<20)
	var cycle gcCycle
	for range 3 {
		cycle.update()
		runtime.GC()
		cycle.update()
		require.False(t, cycle.isEnding())
		for number := cycle.number; !cycle.isEnding(); {
			allocationSink = make([]byte, 256<<10)
			cycle.update()
			require.Equal(t, number, cycle.number)
		}
	}
	runtime.KeepAlive(liveHeap)
}

func TestOnlyAbruptRiseOfRequestsIsBurst(t *testing.T) {
	var counter requestCounter
	counter.endSample(false)
	assert.False(t, counter.addRequests(1000), "the previous sample has no count")
	counter.endSample(true)
	assert.False(t, counter.addRequests(2000), "a sample can hold two rounds")
	counter.endSample(true)
	assert.False(t, counter.addRequests(40))
	counter.endSample(true)
	assert.False(t, counter.addRequests(500))
	assert.True(t, counter.addRequests(500))
}

func TestBurstIsAnnouncedOnlyUnderLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	AnnounceBurst()
	require.Empty(t, bursts)
	setLimit(1)
	defer setLimit(0)
	AnnounceBurst()
	AnnounceBurst()
	require.Len(t, bursts, 1)
	<-bursts
}
