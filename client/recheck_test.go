package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRechecksOfBacklogAreMergedAndNotLost(t *testing.T) {
	const backlogLength = 500
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	for range backlogLength {
		submitPut(c, "a")
		receive()
	}
	c.mutex.Lock()
	start := readClock()
	for offset := range time.Duration(backlogLength) {
		c.requestRecheck(start + offset)
	}
	pacer := c.recheck
	c.unlock()
	require.Equal(t, recheckPacer{nextTime: start + (backlogLength+1)*recheckIntervalPerAttempt, isRequested: true}, pacer)
	waitUntilLocked(t, c, func() bool { return c.recheck.nextTime > pacer.nextTime })
}
