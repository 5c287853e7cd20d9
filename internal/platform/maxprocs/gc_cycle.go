package maxprocs

import "runtime/metrics"

// The runtime starts a collection at 95% of the headroom or later, unless marking takes a larger part of a cycle.
// A much earlier one would make it release pages that the next full cycle touches again.
const maxHeadroomShare = 0.88

// gcCycle follows the allocation since the last collection.
type gcCycle struct {
	number, startBytes            uint64
	allocatedBytes, headroomBytes uint64
}

func (c *gcCycle) update() {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	// The previous reading overestimates the new cycle's allocation, which is the safe error.
	if number := samples[0].Value.Uint64(); number != c.number {
		c.number, c.startBytes = number, c.allocatedBytes
	}
	goalBytes, liveBytes := samples[2].Value.Uint64(), samples[3].Value.Uint64()
	c.allocatedBytes, c.headroomBytes = samples[1].Value.Uint64(), goalBytes-min(liveBytes, goalBytes)
}

// isEnding reports whether the runtime may soon start a collection.
func (c *gcCycle) isEnding() bool {
	return float64(c.allocatedBytes-c.startBytes) >= maxHeadroomShare*float64(c.headroomBytes)
}
