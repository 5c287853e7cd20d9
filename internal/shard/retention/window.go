package retention

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// windowSampleCount is the number of samples over one duration of a Window.
const windowSampleCount = 32

// Window finds the index that a log had reached some time ago, for a hold that keeps entries by age.
type Window struct{ samples []windowSample }

type windowSample struct {
	time  time.Duration
	index ids.Index
}

// Advance records the log's present index. It returns one that is at least duration old, or zero if it knows none.
func (w *Window) Advance(index ids.Index, now, duration time.Duration) ids.Index {
	if count := len(w.samples); count == 0 || now-w.samples[count-1].time >= duration/windowSampleCount {
		w.samples = append(w.samples, windowSample{now, index})
	}
	for len(w.samples) > 1 && now-w.samples[1].time >= duration {
		w.samples = w.samples[1:]
	}
	if now-w.samples[0].time < duration {
		return 0
	}
	return w.samples[0].index
}
