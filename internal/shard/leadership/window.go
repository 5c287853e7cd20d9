package leadership

import (
	"slices"
	"time"
)

// sampleWindow holds the most recent samples of a delay.
type sampleWindow struct {
	samples  []time.Duration
	lastTime time.Duration
}

func (w *sampleWindow) add(sample, now time.Duration, capacity int) {
	if len(w.samples) == capacity {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
	w.samples, w.lastTime = append(w.samples, sample), now
}

// getQuantile returns zero for an empty window.
func (w *sampleWindow) getQuantile(quantile float64) time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w.samples))[int(quantile*float64(len(w.samples)-1))]
}

func (w *sampleWindow) getLatest() time.Duration { return w.samples[len(w.samples)-1] }
