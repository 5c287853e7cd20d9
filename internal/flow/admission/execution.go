package admission

import (
	"math"
	"time"
)

// rateWindow is the time constant of the rate at which writes finish.
const rateWindow = 100 * time.Millisecond

// ExecutionTimer estimates how long a write takes once it has left its queue. A
// proposed write cannot be dropped, so one that would outlast its timeout must not
// start: it would commit for a caller who has heard "unknown".
type ExecutionTimer struct {
	// finishedCount decays with rateWindow, as of updateTime.
	finishedCount float64
	updateTime    time.Duration
}

// CountFinished records that count writes have been answered.
func (e *ExecutionTimer) CountFinished(count int) { e.finishedCount += float64(count) }

// Update takes the number of executing writes and the age of the oldest. It
// returns the timeout of which execution would take three fifths.
func (e *ExecutionTimer) Update(executingCount int, age, now time.Duration) time.Duration {
	e.finishedCount, e.updateTime = e.finishedCount*float64(rateWindow)/float64(rateWindow+now-e.updateTime), now
	// The rate says nothing at the start of a burst, and the age lags at its end.
	duration := math.Min(float64(rateWindow)*float64(executingCount)/math.Max(e.finishedCount, 1e-3), float64(age))
	return time.Duration(duration * 5 / 3)
}
