package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	zipfExponent = 0.99
	// scatterPrime exceeds every table size, so multiplying by it permutes ranks.
	scatterPrime = 2654435761
	// A jumping hot spot moves by hotSpotStep of the key range each hotSpotPeriod.
	hotSpotPeriod = 2 * time.Second
	hotSpotStep   = 0.382
	// A sliding one is even over slidingWidth of the key range, and moves by that width each slidingPeriod.
	slidingWidth  = 1.0 / 16
	slidingPeriod = 10 * time.Second
)

// hotSpotMotion says where the hot indexes are over time.
type hotSpotMotion int

const (
	scatteredHotSpots hotSpotMotion = iota
	jumpingHotSpot
	slidingHotSpot
)

// skew draws indexes below size with Zipf frequencies. It inverts the
// continuous distribution, because rand.Zipf needs an exponent above 1.
type skew struct {
	size   int
	scale  float64
	shift  int
	motion hotSpotMotion
}

func newSkew(size int, motion hotSpotMotion, random *rand.Rand) skew {
	s := skew{size: size, scale: math.Pow(float64(size+1), 1-zipfExponent) - 1, motion: motion}
	if motion == scatteredHotSpots {
		s.shift = random.IntN(size)
	}
	return s
}

// drawIndex scatters the hot indexes, unless they form a moving hot spot.
func (s *skew) drawIndex(random *rand.Rand, now time.Duration) int {
	if s.motion == slidingHotSpot {
		return int((now.Seconds()/slidingPeriod.Seconds()+random.Float64())*slidingWidth*float64(s.size)) % s.size
	}
	rank := uint64(math.Exp(math.Log1p(s.scale*random.Float64())/(1-zipfExponent))) - 1
	if s.motion == jumpingHotSpot {
		return (int(rank) + int(float64(now/hotSpotPeriod)*hotSpotStep*float64(s.size))) % s.size
	}
	return int((rank*scatterPrime + uint64(s.shift)) % uint64(s.size))
}
